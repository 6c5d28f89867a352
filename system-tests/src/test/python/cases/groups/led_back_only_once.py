"""`latest` members have yet to commit at a failover. Some look their offsets up on the new writer. The first commit dismisses
them all, and each must be led back. Those that do not look are the control."""

import time

from lib import Java, main, missing, named, need, pair, say, until, write
from polling import finish


def order(members, word):
    counts = [member.lines.count(word) for member in members]
    for member in members:
        member.tell(word)
    until(lambda: all(m.lines.count(word) > n for m, n in zip(members, counts)), word)


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        names = [f"{protocol}-{kind}" for protocol in ("classic", "consumer") for kind in ("looks", "control")]
        members = [Java(p, name, "Member", p.clients, name, name.split("-")[0]) for name in names]
        finish(p.east, "t", [m.lines for m in members])
        p.settle()
        p.fail_over()
        write(p.west, "t", ["arrived"])
        until(lambda: all("arrived" in m.lines for m in members), "they have followed")
        order(members[::2], "committed")
        write(p.west, "t", ["more"])
        until(lambda: all("more" in m.lines for m in members), "they read on")
        order(members, "hold")
        order(members, "commit")
        say("refused:", [name for name, m in zip(names, members) if "refused" in m.lines])
        time.sleep(6)
        new = named("new", 0, 100)
        write(p.west, "t", new)
        order(members, "go")
        until(lambda: write(p.west, "t", ["last"]) or all("last" in m.lines for m in members), "the end")
        wrong = {name: gone for name, m in zip(names, members) if (gone := missing(new, m.lines))}
        need(not wrong, wrong)
        return "nothing skipped"


main(check, mode="async")
