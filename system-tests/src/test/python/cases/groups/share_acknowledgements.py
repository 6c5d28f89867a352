"""A member of a share group holds the first record, and acknowledges the next. After a switchover, that one
should not come again. It is expected to, since only the start offset crosses."""

from lib import Java, main, need, pair, until, write

SETTINGS = (
    *("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500"),
    *("--set", "group.share.max.record.lock.duration.ms=600000", "--set", "group.share.record.lock.duration.ms=600000"),
)


def check():
    with pair("--combined", *SETTINGS) as p:
        p.topics(t=1)
        # One member takes both, since a member that holds a record may still have a fetch under way.
        write(p.east, "t", ["held", "acknowledged"], **{"linger.ms": 1000})
        holder = Java(p, "holder", "Queue", p.east, "earliest", "hold")
        until(lambda: "holding" in holder.lines, "the first record is held", 120)
        need("acknowledged" in holder.lines, "inconclusive: the second record was not acknowledged")
        p.settle()
        p.command("switchover", p.west)
        reader = Java(p, "reader", "ShareReader", p.west, "t")
        until(lambda: write(p.west, "t", ["after"]) or "after" in reader.lines, "the group reads on", 120)
        need("acknowledged" not in reader.lines, "an acknowledged record was delivered again")
        return "nothing came again"


main(check, known="delivered again")
