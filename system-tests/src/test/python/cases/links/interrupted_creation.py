"""`link create` is ended while it runs, and then repeated. The link must be synchronous.
Once it is disarmed, no write may wait for the standby."""

import os
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, attempt, create_topic, expect, main, need, pair, until
from nodes import begin, nodes
from synchronous import await_zero_loss, protection

ROUND_TRIP_MS = 150


def creation(p):
    east, west = (p.layout["clusters"][name] for name in ("east", "west"))
    addresses = f"--bootstrap-server {p.east} --writer {east['peer']} --standby {west['peer']}"
    return f"link create {addresses} --witness {east['witness_url']} --standby-witness {west['witness_url']}".split()


def interrupt(p):
    def internal_logs():
        return {name for name in os.listdir(nodes(p, "east")[0]["log_dir"]) if name.startswith("__")}

    before, first = internal_logs(), begin(*creation(p))
    while first.poll() is None and internal_logs() <= before:
        time.sleep(0.005)
    first.kill()
    need(first.wait() != 0, "inconclusive: the command had ended")
    until(lambda: p.command("link list", p.west)["links"], "the clusters finish the link")


def quickest_write_ms(p):
    producer, waits = Producer({"bootstrap.servers": p.east, "acks": 1, "linger.ms": 0, **QUIET}), []
    for _ in range(40):
        producer.produce("pay", b"x", on_delivery=lambda error, sent: error or waits.append(sent.latency() * 1000))
        producer.flush(30)
    return min(waits[1:])


def check():
    with pair("--combined", "--no-link", rtt_ms=ROUND_TRIP_MS) as p:
        create_topic(admin(p.east), NewTopic("pay", 1, 1))
        interrupt(p)
        again = attempt(*creation(p))
        need(again.returncode == 0, f"the repeated command failed: {again.stderr}")
        if not expect(protection(p, p.east) != "asynchronous", "the repeated command left an asynchronous link"):
            p.command("link alter", p.east, "--mode", "sync")
        await_zero_loss(p)

        p.command("link disarm", p.east)
        quickest = quickest_write_ms(p)
        expect(quickest < ROUND_TRIP_MS / 2, f"the quickest write to a disarmed link took {quickest:.0f} ms")
        return "the link is synchronous, and waits for nobody once it is disarmed"


main(check)
