"""The writer dies while a restored topic is being copied, and so does the standby's driver. The next driver must not give the
loss as a span of recent writes."""

import os

from deleting import kept_copies, send_signal
from lib import admin, attempt, main, need, pair, until, write
from nodes import nodes
from synchronous import await_zero_loss


def check():
    with pair("--combined", brokers=3) as p:
        p.topics(orders=1, other=1)
        write(p.east, "orders", [os.urandom(500).hex() for _ in range(4000)], **{"batch.size": 20_000})
        await_zero_loss(p)
        east = admin(p.east)
        east.delete_topics(["orders"])["orders"].result(60)
        until(lambda: "orders" in kept_copies(p, p.west), "the kept copy")
        p.command("switchover", p.west)
        await_zero_loss(p)

        p.act("slow", "west", "--to", "east", "--rate", "100KB")
        p.command("link restore-topic", p.west, "--topic", "orders")
        until(lambda: "orders" in east.list_topics(timeout=10).topics, "the new copy")
        send_signal(nodes(p, "west"))
        p.act("stop", "east/101")
        dry_run = ("failover", "--bootstrap-server", p.east, "--dry-run")
        until(lambda: attempt(*dry_run).returncode == 0, "the next driver")
        window = p.command("failover", p.east, "--dry-run")["loss_window"]
        need(window.get("from_ms") is None, f"older records would be lost than those of {window}")
        return "the loss is unknown"


main(check)
