"""A topic comes back to its link with a backlog. The standby should be promotable meanwhile, as it is for a new topic."""

import os
import time

from books import send
from lib import main, need, pair, until
from logs import extent


def check():
    with pair() as p:
        p.topics(urgent=1, scans=1)
        p.settle()
        p.command("link alter", p.east, "--topics", "urgent", "--drop-in-use")
        send(p.east, "scans", [{"value": os.urandom(500_000)} for _ in range(60)])
        p.command("link alter", p.east, "--topics", "urgent|scans", "--throttle", "100KB")
        until(lambda: extent(p.west, "scans")[1] > 0, "the copy has begun")
        time.sleep(40)
        need(extent(p.west, "scans")[1] < 60, "inconclusive: the copy has ended")
        need(p.command("status", p.west)["promotable"], "the standby is not promotable")
        return "the backlog holds up nothing"


main(check, mode="async")
