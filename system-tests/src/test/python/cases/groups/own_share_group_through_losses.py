"""A share group only ever reads west. It acknowledges records there that a failover to east loses, and must get those
that take their offsets. A second lossy failover, back to west, must not give it those again.
The member of a second group keeps running through the rejoin, and must get them too. That of a third, whose topic
loses nothing, must get nothing again."""

from coordinators import ONE_LOG
from lib import Java, comes_true, expect, main, named, need, pair, until, write
from polling import finish
from queues import SETTINGS, run_queue
from synchronous import await_zero_loss


def consume(p, writer, jobs):
    write(writer, "t", [*jobs, "end"])
    got = run_queue(p, p.west, "read")
    expect(got == [*jobs, "end"], f"after {jobs} were written, the group got {got}")


def depose(p, standby):
    report = p.command("failover", standby, "--accept-loss", "--depose-live-writer")
    need(not report["lossless"], "inconclusive: nothing was lost")


def check():
    with pair("--combined", *SETTINGS, *ONE_LOG) as p:
        p.topics(t=1, live=1, whole=1)
        running = Java(p, "running", "ShareReader", p.west, "live", "running")
        spared = Java(p, "spared", "ShareReader", p.west, "whole", "spared")
        finish(p.east, "live", [running.lines])
        finish(p.east, "whole", [spared.lines])
        run_queue(p, p.east, "earliest")
        consume(p, p.east, ["first"])
        await_zero_loss(p)
        p.command("switchover", p.west)
        consume(p, p.west, ["second"])
        await_zero_loss(p)
        until(lambda: p.command("status", p.east)["promotable"], "the rejoin")

        write(p.west, "whole", ["once"])
        until(lambda: "once" in spared.lines, "the record that is kept")
        p.lag()
        consume(p, p.west, ["lost"])
        write(p.west, "live", named("lost", 0, 5))
        until(lambda: "lost4" in running.lines, "the running member has the lost records")
        depose(p, p.east)
        p.act("heal", "east")
        p.command("rejoin", p.west)
        consume(p, p.east, named("new", 0, 3))
        write(p.east, "live", ["new"])
        expect(comes_true(lambda: "new" in running.lines), "the running member gets nothing after the rejoin")
        write(p.east, "whole", ["next"])
        until(lambda: "next" in spared.lines, "the next record of the topic that lost nothing")
        expect(spared.lines.count("once") == 1, "a topic that lost nothing gave an acknowledged record again")

        await_zero_loss(p)
        p.lag()
        write(p.east, "t", ["lost"])
        depose(p, p.west)
        consume(p, p.west, ["last"])
        return "the group got each record once"


main(check)
