"""Classic Java members go through a lossless failover. They must keep their partitions, since one that has no commit
would skip to the end."""

import time

from lib import Java, need, pair, until, write
from synchronous import await_zero_loss

GROUPS = 8


def fail_over_under_members(*settings, after=0):
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=1)
        members = Java(p, "members", "Tailers", p.clients, str(GROUPS), *settings)
        write(p.east, "t", ["before"])
        until(lambda: members.lines.count("before") == GROUPS, "every member reads", 120)
        await_zero_loss(p)
        if after:
            p.act("kill", "east")
            time.sleep(after)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was not lossless")
        write(p.west, "t", ["after"])
        until(lambda: members.lines.count("after") >= GROUPS, "every member reads on")
        lost = members.lines.count("revoked")
        need(not lost, f"at a lossless failover {lost} of {GROUPS} members lost their partitions")
        return "the members saw only a pause"
