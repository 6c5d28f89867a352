"""The writer loses power, and a version 1 abort marker in a topic that allows unclean elections. The standby had it, and drops it.
The producer's next commit must not take the aborted record in. A transaction that was open and lost a later record goes on."""

import os

from coordinators import ONE_LOG
from lib import main, need, pair, read, until, write
from logs import configure
from markers import Unmarked, reboot
from synchronous import await_zero_loss


def check():
    with pair("--combined", *ONE_LOG) as p:
        aborted, live = (Unmarked(p, name, 1) for name in ("aborted", "live"))
        for one in (aborted, live):
            configure(p.east, one.name, {"unclean.leader.election.enable": "true"})
        await_zero_loss(p)
        write(p.east, "live", ["lost"])
        need(aborted.payer.finish(False) == 0, "inconclusive: it cannot abort")
        until(lambda: os.path.getsize(aborted.segment("west")) > aborted.size, "the marker on the standby")
        need(aborted.payer.add("aborted-whole") == 0, "inconclusive: the abort was not completed")

        p.act("kill", "east")
        for one in (aborted, live):
            one.lose_marker()
        reboot(p, "east")
        p.act("start", "east")
        await_zero_loss(p)
        for one in (aborted, live):
            one.go_on(one.name)
            need(one.payer.finish(True) == 0, f"inconclusive: {one.name} cannot commit")
        for topic, due in (("aborted", ["r1"]), ("live", ["r0", "r1"])):
            until(lambda topic=topic: "r1" in read(p.west, topic), "the commit on the standby")
            need((shown := read(p.west, topic)) == due, f"{topic} shows {shown}")
        return "the abort stands"


main(check)
