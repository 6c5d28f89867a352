"""Classic Java members with the manual's settings for a silent region go through a lossless failover. They must keep their
partitions, since one that has no commit would skip to the end."""

import re
from pathlib import Path

from lib import Java, main, need, pair, until, write
from synchronous import await_zero_loss

MANUAL = Path(__file__).parents[6] / "docs/clients.md"
GROUPS = 8


def advice():
    section = MANUAL.read_text().partition("## Settings for a silent region")[2].partition("\n#")[0]
    return re.findall(r"^\| `([\w.]+=\w+)`(?! \(4.x producers)", section, re.M)


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=1)
        need(any("trigger" in setting for setting in advice()), "inconclusive: the manual's table was not understood")
        members = Java(p, "members", "Tailers", p.clients, str(GROUPS), *advice())
        write(p.east, "t", ["before"])
        until(lambda: members.lines.count("before") == GROUPS, "every member reads", 120)
        await_zero_loss(p)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was not lossless")
        write(p.west, "t", ["after"])
        until(lambda: members.lines.count("after") >= GROUPS, "every member reads on")
        lost = members.lines.count("revoked")
        need(not lost, f"at a lossless failover {lost} of {GROUPS} members lost their partitions")
        return "the members saw only a pause"


main(check)
