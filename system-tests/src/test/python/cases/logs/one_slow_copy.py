"""One copy stands still for longer than `--degrade-after`, while its leader gives receipts for another. The link must stay
synchronous. It degrades once that leader is lost, and says which limit was passed."""

import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, until, write
from logs import state
from nodes import nodes
from synchronous import Write, is_stored, make_synchronous

PATIENCE_S = 4


def degradings(p):
    logs = [Path(node["dir"], "node.log").read_text() for node in nodes(p, "east")]
    return [line for log in logs for line in log.splitlines() if "protection=DEGRADED" in line]


def check():
    with pair("--set", "broker.session.timeout.ms=600000", brokers=2) as p:
        east = admin(p.east)
        for name, replicas in (("slow", [101, 102]), ("busy", [101])):
            create_topic(east, NewTopic(name, 1, replica_assignment=[replicas], config={"min.insync.replicas": "1"}))
        make_synchronous(p, f"{PATIENCE_S}s")
        for name in ("slow", "busy"):
            write(p.east, name, ["first"])
        slow = state(p.west, "slow")
        need(slow.leader == state(p.west, "busy").leader == 201 and 202 in slow.isrs, "inconclusive: other replicas")
        before = degradings(p)

        p.act("pause", "west/202")
        try:
            held = Write(p.east, "slow", b"held")
            until(lambda: is_stored(p, "slow", b"held"), "the write")
            busy = Producer({"bootstrap.servers": p.east, **QUIET})
            end = time.monotonic() + 1.5 * PATIENCE_S
            while time.monotonic() < end:
                busy.produce("busy", b"more")
                need(not held.is_acknowledged(0.05), "a write passed its receipt, though the standby made progress")
        finally:
            p.act("resume", "west/202")
        need(held.is_acknowledged(60), "the write was never acknowledged")

        p.act("kill", "west")
        need(Write(p.east, "busy", b"alone").is_acknowledged(60), "the link did not degrade without its standby")
        until(lambda: len(degradings(p)) > len(before), "the log's line")
        why = [line for line in degradings(p) if line not in before][0]
        need("busy-0 waited" in why and f"no progress for {PATIENCE_S}000 ms" in why, f"the reason is {why}")
        return "it waited for the slow copy, and not for the lost broker"


main(check, mode="async")
