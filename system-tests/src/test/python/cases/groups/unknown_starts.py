"""The starts of two `latest` members do not cross a degraded link, and later records do. The standby then loses its file of
earlier ends, as with a new disk. Nothing tells where those members began, and they must skip nothing."""

from pathlib import Path

from backlogs import begin_behind_a_backlog, make_a_backlog, read_again
from lib import attempt, main, missing, named, need, pair, until

KEPT = named("kept", 0, 50)


def check():
    with pair("--combined") as p:
        p.topics(t=1, filler=50)
        p.settle()
        make_a_backlog(p)
        members = begin_behind_a_backlog(p, KEPT)
        p.act("kill", "east")
        p.act("stop", "west")
        for file in Path(p.folder).rglob("twinlog-ends.*"):
            file.unlink()
        p.act("start", "west")
        order = ("failover", "--accept-loss", "--bootstrap-server", p.west)
        until(lambda: attempt(*order).returncode == 0, "the failover", 120)
        wrong = {group: gone for group, seen in read_again(p, members).items() if (gone := missing(KEPT, seen))}
        need(not wrong, wrong)
        return "nothing skipped"


main(check)
