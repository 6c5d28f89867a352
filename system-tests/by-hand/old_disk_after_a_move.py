"""After a failover, a rejoin, the switch back and a split, the writer's broker gets the disk that it had before the rejoin.
The suffix that the failover dropped must not come back in the topic that has moved."""

from books import come_back, settle, values
from lib import main, named, need, pair, until, write
from moving import allow_moves
from restores import await_problem

EARLY = named("early", 0, 10)


def check():
    with pair() as p:
        allow_moves(p)
        p.topics(pay=1, idle=1)
        for topic in ("pay", "idle"):
            write(p.east, topic, EARLY)
        p.settle()
        p.lag()
        write(p.east, "idle", named("suffix", 0, 20))
        p.fail_over()
        p.act("backup", "east/101")
        write(p.west, "pay", named("new", 0, 100))
        come_back(p, "east")
        p.command("switchover", p.east)
        settle(p, "west")
        p.command("link split", p.east, "--into", "side", "--topics", "idle", "--timeout", "60s")
        p.act("restore", "east/101")
        p.act("start", "east/101")
        await_problem(p.east, "writer-short", "pay-0")
        write(p.east, "idle", ["last"])
        until(lambda: "last" in values(p.west, "idle"), "the standby's copy")
        for cluster in (p.east, p.west):
            need(values(cluster, "idle") == [*EARLY, "last"], f"{cluster} has {values(cluster, 'idle')}")
        return "the suffix stayed away"


main(check, mode="async")
