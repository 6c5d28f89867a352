"""One `link alter` adds a plain pipeline's input, results and group, and the region dies during the results' first copy.

The group is past inputs whose results have not arrived, and nothing tells the standby which topics it writes. So both
topics must stay closed and be named, and the group must not run. The topic that was linked before opens.
"""

import os

from books import send, values
from lib import main, named, need, pair, until, write
from linking import await_ready, commit, create_topics, link
from polling import stored
from synchronous import Write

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

        until(lambda: stored(p.west, "tellers", "orders") == N, "the commit crosses", 120)
        until(lambda: len(values(p.west, "orders")) == N, "the input has caught up", 120)
        until(lambda: p.command("status", p.west)["promotable"], "the standby is promotable")
        report, _ = p.fail_over()
        closed = sorted(report["pending"])
        need(
            closed == ["orders-0", "results-0"], f"the group goes on without its results; the closed ones are {closed}"
        )
        write(p.west, "urgent", ["after"])
        write_fails = not Write(p.west, "orders", "after").is_acknowledged(3)
        need(write_fails and not values(p.west, "orders"), "the input is open, although its results are not")
        return "the pipeline stays closed as a whole"


main(check, mode="async")
