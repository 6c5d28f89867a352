"""A region fails by stages: one broker loses the other sites, and the rest still reach them. It leads a registry's `_schemas`,
and the results of a pipeline whose input and group are in another link. On synchronous links no record may outlive its
schema, and no commit its result. CONTROL=1 leaves the links asynchronous, and fails."""

import time

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import NewTopic

from books import send
from lib import CONTROL, QUIET, admin, create_topic, main, missing, named, need, pair, read, until, write
from linking import await_ready, link
from polling import stored
from synchronous import Attempt

GROUP, ORDERS = "a.relay", named("order", 0, 20)
RTT_MS = 40
LINKS = {"a": r"a\..*", "b": r"b\..*|_schemas"}


def publish(servers, schema, number):
    """As a producer does with a registry, which issues the ID after the highest in its topic."""
    send(servers, "_schemas", [{"key": schema, "value": f"{number}={schema}"}])
    send(servers, "b.prices", [{"value": f"{number}={schema}"}])


class Pipeline:
    """The plain at-least-once loop. It knows only one cluster, and so dies with it."""

    def __init__(self, servers):
        settings = {"group.id": GROUP, "auto.offset.reset": "earliest", "enable.auto.commit": False}
        self.consumer = Consumer({"bootstrap.servers": servers, "session.timeout.ms": 10_000, **settings, **QUIET})
        self.producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, **QUIET})
        self.consumer.subscribe(["a.in"])

    def relay(self, last):
        value, end = None, time.monotonic() + 120
        while value != last:
            need(time.monotonic() < end, f"inconclusive: the pipeline has not read {last}")
            message = self.consumer.poll(0.3)
            if message and not message.error():
                value, errors = message.value().decode(), []
                self.producer.produce("b.out", value, on_delivery=lambda error, _, errors=errors: errors.append(error))
                self.producer.flush(30)
                need(errors == [None], "inconclusive: a result was not written")
                self.consumer.commit(message, asynchronous=False)


def check():
    with pair("--no-link", "--set", "group.initial.rebalance.delay.ms=0", brokers=2, rtt_ms=RTT_MS) as p:
        for topic, leader in {"a.in": 101, "b.prices": 101, "b.out": 102, "_schemas": 102}.items():
            create_topic(admin(p.east), NewTopic(topic, 1, replica_assignment=[[leader, 203 - leader]]))
        mode = ["--mode", "async"] if CONTROL else ["--mode", "sync", "--degrade-after", "never"]
        for name, pattern in LINKS.items():
            made = link(p, name, "--topics", pattern, "--groups", pattern, *mode)
            need(CONTROL or RTT_MS <= made["round_trip_ms"] < 1000, f"link create gives the round trip as {made}")
        await_ready(p.west, *LINKS)
        for name in () if CONTROL else LINKS:
            until(lambda name=name: p.command("status", p.west, "--link", name)["protection"] == "zero-loss", name)
        write(p.east, "a.in", ORDERS)
        publish(p.east, "euros", 1)
        pipeline = Pipeline(p.east)
        pipeline.relay("order9")
        until(lambda: stored(p.west, GROUP, "a.in") == 10, "the commit on the standby")

        p.act("isolate", "east/102")
        Attempt(lambda: publish(p.east, "cents", 2))
        Attempt(lambda: pipeline.relay(ORDERS[-1]))
        # Not a condition, since neither should get anywhere.
        time.sleep(3)
        p.act("kill", "east")
        reports = p.command("failover", p.west, "--all-links")["links"]
        need(CONTROL or all(report["lossless"] for report in reports), f"inconclusive: {reports}")

        publish(p.west, "kilograms", len(read(p.west, "_schemas")) + 1)
        schemas, prices = read(p.west, "_schemas"), read(p.west, "b.prices")
        need(set(prices) <= set(schemas), f"records were written with {prices}, and the registry has {schemas}")
        write(p.west, "a.in", ["end"])
        Pipeline(p.west).relay("end")
        need(not (gone := missing(ORDERS, read(p.west, "b.out"))), f"results: {gone}")
        return "each record has its schema, and each order its result"


main(check)
