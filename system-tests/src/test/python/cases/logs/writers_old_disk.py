"""After a failover, a rejoin and the switch back, the writer's broker gets the disk that it had before the rejoin.
Its controller is untouched. The standby must not give up its log for that disk unasked, and the suffix must not come back."""

from books import come_back, settle, values
from lib import main, named, need, pair, until, write
from logs import exported
from nodes import acknowledged
from restores import await_problem

EARLY, LATER = named("early", 0, 10), named("new", 0, 100) + named("back", 0, 100)


def check():
    with pair() as p:
        p.topics(pay=1, idle=1)
        write(p.east, "pay", EARLY)
        write(p.east, "idle", EARLY)
        p.settle()
        p.lag()
        write(p.east, "pay", named("suffix", 0, 20))
        write(p.east, "idle", named("suffix", 0, 20))
        p.fail_over()
        p.act("backup", "east/101")
        write(p.west, "pay", LATER[:100])
        come_back(p, "east")
        p.command("switchover", p.east)
        write(p.east, "pay", LATER[100:])
        settle(p, "west")
        p.act("restore", "east/101")
        p.act("start", "east/101")
        await_problem(p.east, "writer-short", "pay-0")
        need(values(p.west, "pay") == EARLY + LATER, "the standby gave up its copy for the old disk")
        need(not acknowledged(p.east, "pay", 3), "the old disk takes writes")
        p.command("link accept-restore", p.east)
        write(p.east, "pay", ["last"])
        until(lambda: "last" in values(p.west, "pay"), "the standby's copy")
        log = values(p.west, "pay")
        need(log == values(p.east, "pay"), "the copies differ")
        back = [value for value in log + values(p.east, "idle") if value.startswith("suffix")]
        need(not back, f"{len(back)} records of the suffix are back")
        need(set(EARLY + LATER) <= {*log, *exported(p.west)}, "records are in no log and no quarantine")
        return "the standby kept its log until the operator chose"


main(check, mode="async")
