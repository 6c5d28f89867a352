"""A switchover is ordered when the first copy of an added topic has about 25 s to go. It should wait, and flip that topic too."""

import os

from books import send
from lib import main, named, need, pair, read
from linking import await_ready, create_topics, link

RECORDS = named("o", 0, 700)


def check():
    with pair("--no-link", "--combined") as p:
        link(p, "main", "--topics", "urgent", "--groups", "urgent")
        create_topics(p, "urgent", "large")
        await_ready(p.west, "main")
        send(p.east, "large", [{"value": o, "headers": {"scan": os.urandom(50_000)}} for o in RECORDS])
        p.command("link alter", p.east, "--topics", "urgent|large", "--throttle", "1MB")
        need(p.command("status", p.west)["figures"].get("unprotected_topics") == 1, "inconclusive: the copy has ended")
        report = p.command("switchover", p.west)
        need(not report.get("left_behind"), "the switchover left the topic behind")
        need(read(p.west, "large") == RECORDS, "the topic lost records")
        return "the switchover waited for the copy"


main(check)
