"""Classic Java members go through a lossless failover. They must keep their partitions, since one that has no commit
would skip to the end."""

import re
import time
from pathlib import Path

from lib import Java, need, pair, until, write
from synchronous import await_zero_loss

GROUPS = 8
MANUAL = Path(__file__).parents[6] / "docs/clients.md"


def advice():
    section = MANUAL.read_text().partition("## Settings for a silent region")[2].partition("\n#")[0]
    settings = re.findall(r"^\| `([\w.]+=[\w.]+)`(?! \(4.x producers)", section, re.M)
    need(settings, "inconclusive: the manual's table was not understood")
    return settings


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
