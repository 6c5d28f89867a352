"""The starts of two `latest` members do not cross a degraded link, and later records do. The members are busy from before one
lossy failover until after the next, and must still get those records."""

from backlogs import begin_behind_a_backlog, make_a_backlog
from lib import main, missing, named, need, pair, until, write
from polling import finish

KEPT = named("kept", 0, 50)


def lose(p, writer, standby):
    p.act("kill", writer)
    need(not p.command("failover", standby, "--accept-loss")["lossless"], "inconclusive: nothing was lost")


def check():
    with pair("--combined") as p:
        p.topics(t=1, filler=50)
        p.settle()
        make_a_backlog(p)
        members = begin_behind_a_backlog(p, KEPT)
        lose(p, "east", p.west)
        p.act("start", "east")
        p.command("rejoin", p.east)
        p.lag()
        write(p.west, "filler", ["lost"])
        lose(p, "west", p.east)
        for each in members.values():
            each.busy = False
        until(lambda: all(len(each.assignments) > 1 for each in members.values()), "they have joined again", 120)
        finish(p.east, "t", [each.seen for each in members.values()])
        again = {group: each.seen[each.assignments[1] :] for group, each in members.items()}
        wrong = {group: gone for group, seen in again.items() if (gone := missing(KEPT, seen))}
        need(not wrong, wrong)
        return "nothing skipped"


main(check)
