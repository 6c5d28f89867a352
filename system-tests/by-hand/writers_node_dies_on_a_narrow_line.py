"""Producers offer more than the line carries, and the writer's nodes are killed in turn. No partition may stand still for much
longer than Kafka needs to notice that."""

import os
import threading
import time
from contextlib import suppress
from itertools import count

from confluent_kafka import Producer

from lib import QUIET, expect, main, pair, say
from nodes import nodes
from synchronous import await_zero_loss, protection

LINE, RECORD, RECORDS_A_SECOND, PARTITIONS = 1_000_000, 10_000, 130, 12
acks = [[] for _ in range(PARTITIONS)]


def offer(servers):
    settings = {"enable.idempotence": True, "batch.size": 65536, "queue.buffering.max.kbytes": 2048, **QUIET}
    producers = [Producer({"bootstrap.servers": servers, **settings}) for _ in range(PARTITIONS)]
    value, began = os.urandom(RECORD), time.monotonic()

    def delivered(error, sent):
        if not error:
            acks[sent.partition()].append(time.monotonic())

    for sent in count():
        time.sleep(max(0, began + sent / RECORDS_A_SECOND - time.monotonic()))
        partition = sent % PARTITIONS
        producers[partition].poll(0)
        with suppress(BufferError):
            producers[partition].produce("orders", value, partition=partition, on_delivery=delivered)


def longest_gap(times, since):
    """Its length and its start."""
    times = [since, *(at for at in times if at > since), time.monotonic()]
    return max((round(b - a, 1), round(a - since, 1)) for a, b in zip(times, times[1:]))


def check():
    with pair(brokers=3, rtt_ms=60) as p:
        p.topics(orders=PARTITIONS)
        await_zero_loss(p)
        p.act("slow", "east", "--to", "west", "--rate", LINE)
        threading.Thread(target=offer, args=(p.east,), daemon=True).start()
        for node in nodes(p, "east"):
            time.sleep(20)
            before = protection(p, p.east)
            p.act("kill", f"east/{node['id']}")
            killed, clock = time.monotonic(), time.strftime("%T")
            time.sleep(40)
            gaps = [longest_gap(times, killed) for times in acks]
            say(f"east/{node['id']} at {clock}, {before} and then {protection(p, p.east)}:", gaps)
            expect(max(gaps)[0] < 18, f"a partition stood still for {max(gaps)[0]} s")
            p.act("start", f"east/{node['id']}")
        return "every partition went on soon after each election"


main(check)
