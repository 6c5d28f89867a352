"""A `latest` member began behind a cut line, and is busy from before one failover until after the next. It must skip nothing.
CONTROL=1: the way back is a switchover."""

import time

from lib import CONTROL, main, missing, named, need, pair, write
from polling import Polling, finish


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("before", 0, 10))
        p.settle()
        p.lag()
        members = {
            name: Polling(p.clients, name, lambda c: c.subscribe(["t"]), **{"group.protocol": name, "client.id": name})
            for name in ("classic", "consumer")
        }
        finish(p.east, "t", [m.seen for m in members.values()])
        for member in members.values():
            member.hold()
            member.seen.clear()
        p.fail_over()
        time.sleep(10)
        new = named("new", 0, 100)
        write(p.west, "t", new)
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        time.sleep(2)
        if not CONTROL:
            p.act("kill", "west")
        p.command("switchover" if CONTROL else "failover", p.east)
        for member in members.values():
            member.busy = False
        time.sleep(20)
        finish(p.east, "t", [m.seen for m in members.values()])
        wrong = {name: gone for name, m in members.items() if (gone := missing(new, m.seen))}
        need(not wrong, wrong)
        return "nothing skipped"


main(check, mode="async")
