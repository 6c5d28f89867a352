"""A partition stays closed at a failover, and is opened by hand later. `lost` must still say when the new writer opened.
Run it with src/test/python/cases/run."""

import os
import time

from books import lost, send
from lib import admin, main, need, pair, until
from linking import await_ready, create_topics, link
from logs import configure, extent
from nodes import acknowledged


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent")
        create_topics(p, "urgent", "table")
        await_ready(p.west, "main")
        configure(p.east, "table", {"cleanup.policy": "compact"})
        send(p.east, "table", [{"key": str(i), "value": os.urandom(500_000)} for i in range(30)])
        p.command("link alter", p.east, "--topics", "urgent|table", "--throttle", "100KB")
        until(lambda: "table" in admin(p.west).list_topics(timeout=30).topics, "the topic on the standby", 120)
        until(lambda: extent(p.west, "table", 0)[1] > 0, "the first copy has begun", 120)
        report, _ = p.fail_over()
        need(report["pending"], "inconclusive: nothing stayed closed")
        until(lambda: acknowledged(p.west, "urgent", 20), "west takes a write")
        wrote_ms = time.time() * 1000
        configure(p.west, "table", {"unclean.leader.election.enable": "true"})
        send(p.west, "table", [{"key": "k", "value": "v"}])
        time.sleep(4)
        opened_ms = lost(p, "west")[1]["window"]["failover_ms"]
        need(opened_ms <= wrote_ms, f"the writer is said to have opened {opened_ms - wrote_ms:.0f} ms after a write")
        return "the time stands"


main(check, mode="async")
