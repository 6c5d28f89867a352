"""One `link alter` adds a plain pipeline's input, results and group, and the region dies during the results' first copy.

The group should not be past an input whose result has not arrived. Nothing tells the standby which topics a group writes.
"""

import os

from books import send, values
from lib import main, named, need, pair, until, write
from linking import await_ready, commit, create_topics, link
from polling import stored

N = 60


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent", "--groups", "urgent")
        create_topics(p, "urgent", "orders", "results")
        await_ready(p.west, "main")
        write(p.east, "orders", named("o", 0, N))
        send(p.east, "results", [{"value": o, "headers": {"scan": os.urandom(500_000)}} for o in named("o", 0, N)])
        commit(p.east, "tellers", "orders", N)
        wider = ("--topics", "urgent|orders|results", "--groups", "urgent|tellers")
        p.command("link alter", p.east, *wider, "--throttle", "100KB")

        def is_copied():
            status = p.command("status", p.west)
            return status["promotable"] and status["figures"].get("unprotected_topics") == 1

        until(lambda: stored(p.west, "tellers", "orders") == N, "the commit crosses", 120)
        until(lambda: len(values(p.west, "orders")) == N and is_copied(), "the input has caught up", 120)
        p.fail_over()
        results, offset = len(values(p.west, "results")), stored(p.west, "tellers", "orders")
        need(offset <= results, f"the group is at input {offset}, with only {results} results")
        return "no input lacks its result"


main(check, known="with only")
