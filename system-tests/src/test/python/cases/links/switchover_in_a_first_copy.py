"""A switchover is ordered during the first copy of an added topic. The rest must flip with all its records. The added
topic and its group must go on where they are, and be named, and the new writer must keep no part of it. A client that
uses it on the following listener would be locked out, so then the switchover is refused."""

import os

from books import send
from lib import admin, attempt, committed, main, named, need, pair, patiently, read, write
from linking import await_ready, commit, create_topics, link


def add(p):
    p.command("link alter", p.east, "--topics", "urgent|large", "--groups", "urgent|tellers", "--throttle", "100KB")
    need(p.command("status", p.west)["figures"].get("unprotected_topics") == 1, "inconclusive: the copy has ended")


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent", "--groups", "urgent", "--follow-listener", "CLIENTS")
        create_topics(p, "urgent", "large")
        await_ready(p.west, "main")
        send(p.east, "large", [{"value": o, "headers": {"scan": os.urandom(500_000)}} for o in named("o", 0, 60)])
        patiently(lambda: commit(p.east, "tellers", "large", 50))
        add(p)
        write(p.east, "urgent", named("u", 0, 20))
        write(p.east, "large", ["direct"])
        need(p.command("switchover", p.west, "--dry-run").get("left_behind") == ["large"], "the dry run is silent")
        report = p.command("switchover", p.west)
        need(report.get("left_behind") == ["large"], f"the report does not name the topic: {report}")
        need(read(p.west, "urgent") == named("u", 0, 20), "the rest lost records")
        need("large" not in admin(p.west).list_topics(timeout=30).topics, "the new writer has part of the topic")
        write(p.east, "large", ["after"])
        need(read(p.east, "large") == [*named("o", 0, 60), "direct", "after"], "the topic that stayed lost records")
        need(committed(p.east, "tellers", "large") == 50, "its group lost its offset")
        patiently(lambda: commit(p.east, "tellers", "large", 60))

        await_ready(p.east, "main")
        p.command("switchover", p.east)
        await_ready(p.west, "main")
        add(p)
        write(p.clients, "large", ["following"])
        done = attempt("switchover", "--bootstrap-server", p.west)
        need(done.returncode == 1 and "topic large" in done.stderr, f"a following client is locked out: {done.stderr}")
        return "the rest flipped"


main(check)
