"""A deleted topic is restored into a link that never degrades, and that region dies while the topic is being copied. Its
records were all acknowledged, so the failover must not pass for lossless. Once the copy is whole, it does.
Meanwhile readers get all of it, and the loss is not given as a span of recent writes."""

import os

from deleting import kept_copies, plain_failover, send_signal
from lib import admin, committed, main, need, pair, patiently, read, until, write
from linking import commit
from nodes import nodes
from synchronous import await_zero_loss, high_watermark, make_synchronous

COUNT = 4000


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(orders=1, other=1)
        write(p.east, "orders", [os.urandom(500).hex() for _ in range(COUNT)], **{"batch.size": 20_000})
        patiently(lambda: commit(p.east, "billing", "orders", COUNT - 10))
        await_zero_loss(p)
        make_synchronous(p, "never")
        east = admin(p.east)
        east.delete_topics(["orders"])["orders"].result(60)
        until(lambda: kept_copies(p, p.west).get("orders", {}).get("groups"), "the kept copy")
        p.command("switchover", p.west)
        await_zero_loss(p)

        p.act("slow", "west", "--to", "east", "--rate", "100KB")
        p.command("link restore-topic", p.west, "--topic", "orders")
        shown = len(read(p.west, "orders"))
        need(shown == COUNT, f"a reader is told that the restored topic ends after {shown} of {COUNT} records")
        send_signal(nodes(p, "west"))
        if plain_failover(p.east):
            need(False, f"a lossless failover kept {high_watermark(p.east, 'orders')} of {COUNT} restored records")
        window = p.command("failover", p.east, "--dry-run")["loss_window"]
        need(window.get("from_ms") is None, f"older records would be lost than those of {window}")
        need(p.command("status", p.east).get("loss_ms") is None, "the loss has a bound that --max-loss would accept")

        p.act("heal", "west")
        p.act("start", "west")
        await_zero_loss(p)
        degraded = [each for each in p.command("history", p.west)["events"] if each["kind"] == "degraded"]
        need(not [each for each in degraded if each["generation"] > 0], f"the writer went on alone: {degraded}")
        p.act("kill", "west")
        need(plain_failover(p.east), "the failover is refused although the copy is whole")
        kept = high_watermark(p.east, "orders"), committed(p.east, "billing", "orders")
        need(kept == (COUNT, COUNT - 10), f"a lossless failover kept this end and offset: {kept}")
        return "the standby was level only once it had the restored topic"


main(check)
