"""One member of a share group holds the first record while another acknowledges the next. After a switchover, that one
should not come again. It is expected to, since only the start offset crosses."""

from lib import Java, main, need, pair, until, write

SETTINGS = (
    *("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500"),
    *("--set", "group.share.max.record.lock.duration.ms=600000", "--set", "group.share.record.lock.duration.ms=600000"),
)


def run(p, name, *args):
    tool = Java(p, name, "Queue", *args)
    until(lambda: {"done", "holding"} & set(tool.lines), name, 120)
    return tool


def check():
    with pair("--combined", *SETTINGS) as p:
        p.topics(t=1)
        write(p.east, "t", ["held"])
        run(p, "holder", p.east, "earliest", "hold")
        write(p.east, "t", ["acknowledged", "end"])
        need("acknowledged" in run(p, "worker", p.east, "read").lines, "inconclusive: the record was not delivered")
        p.settle()
        p.command("switchover", p.west)
        reader = Java(p, "reader", "ShareReader", p.west, "t")
        until(lambda: write(p.west, "t", ["after"]) or "after" in reader.lines, "the group reads on", 120)
        need("acknowledged" not in reader.lines, "an acknowledged record was delivered again")
        return "nothing came again"


main(check, known="delivered again")
