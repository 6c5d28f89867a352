"""Eight librdkafka producers with the manual's settings for a silent region send 20 MB, which are replicated at 1 MB/s.
Counts the copies that their timeouts leave, with the idempotence that the manual asks for and without it.

STOCK=1 runs Kafka without the agent, and the narrow line is then its follower's. Run it with src/test/python/cases/run.
"""

import asyncio
import os
import re
import time
from collections import Counter
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, read, say, write
from nodes import SPARE, Gateway, configure, nodes
from synchronous import await_zero_loss

STOCK = bool(os.environ.get("STOCK"))
SHORT_TIMEOUTS = {
    "socket.timeout.ms": 5000,
    "socket.connection.setup.timeout.ms": 3000,
    "metadata.recovery.rebootstrap.trigger.ms": 5000,
}
PRODUCERS, EACH, SIZE, LIMIT_S, BYTES_PER_S = 8, 250, 10_000, 75, 1_000_000


class Narrow(Gateway):
    """Slows the answers to those who dial it."""

    on = False

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)

        async def pump(source, sink, slowed):
            while data := await source.read(1 << 16):
                await asyncio.sleep(len(data) / BYTES_PER_S if slowed and Narrow.on else 0)
                sink.write(data)
            sink.close()

        await asyncio.gather(pump(reader, far_writer, False), pump(far_reader, writer, True), return_exceptions=True)


def put_before_the_leader(p):
    node = nodes(p, "east")[0]
    advertised = re.search("advertised.listeners=(.*)", Path(node["dir"], "server.properties").read_text())[1]
    configure(node, {"advertised.listeners": advertised.replace(str(node["ports"]["INTERNAL"]), str(SPARE))})
    Narrow(SPARE, node["ports"]["INTERNAL"])
    for verb in ("stop", "start"):
        p.act(verb, f"east/{node['id']}")


def narrow(p, on):
    if STOCK:
        Narrow.on = on
    elif on:
        await_zero_loss(p)
        p.act("slow", "east", "--to", "west", "--rate", "1MB")
    else:
        p.act("heal", "east")


def burst(p, topic, idempotent):
    replicas = [node["id"] for node in nodes(p, "east")]
    settings = {"min.insync.replicas": str(len(replicas))}
    create_topic(admin(p.east), NewTopic(topic, 1, replica_assignment=[replicas], config=settings))
    write(p.east, topic, ["first"])
    narrow(p, True)
    settings = {"bootstrap.servers": p.east, "enable.idempotence": idempotent, **QUIET, **SHORT_TIMEOUTS}
    producers, results = [Producer(settings) for _ in range(PRODUCERS)], []
    for producer in producers:
        producer.list_topics(topic, 30)
    for number, producer in enumerate(producers):
        for i in range(EACH):
            value = f"{number}-{i}".ljust(SIZE)
            producer.produce(topic, value, partition=0, on_delivery=lambda error, _: results.append(error))
    began = time.monotonic()
    while len(results) < PRODUCERS * EACH and time.monotonic() - began < LIMIT_S:
        for producer in producers:
            producer.poll(0.02)
    took, taken = time.monotonic() - began, results.count(None)
    for producer in producers:
        producer.purge()
    narrow(p, False)
    write(p.east, topic, ["last"])
    stored = Counter(value.strip() for value in read(p.east, topic) if value not in ("first", "last"))
    say(f"{topic}: {taken} acknowledged in {took:.0f} s, and {stored.total()} copies of {len(stored)} records")
    return taken, stored.total()


def check():
    with pair("--combined", *(["--no-agent"] if STOCK else []), brokers=2 if STOCK else 1, rtt_ms=60) as p:
        if STOCK:
            put_before_the_leader(p)
        advised = burst(p, "idempotent", True)
        burst(p, "plain", False)
        need(advised == (PRODUCERS * EACH,) * 2, f"with the manual's settings: {advised}")
        return "with the manual's settings each record was stored once"


main(check)
