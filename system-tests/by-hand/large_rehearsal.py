"""Times a rehearsal's start. PARTITIONS (12000) are spread over BROKERS (3), and MEGABYTES (100) over the partitions."""

import os
import time

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import NewTopic, OffsetSpec

from lib import QUIET, admin, attempt, create_topic, main, need, pair, patiently, say, until
from nodes import Writer
from synchronous import make_synchronous

WIDTH = 250
TOPICS = [f"t{index}" for index in range(int(os.environ.get("PARTITIONS", 12_000)) // WIDTH)]
EACH = max(1, int(os.environ.get("MEGABYTES", 100)) * 100 // (len(TOPICS) * WIDTH))


def check():
    with pair("--mode", "async", brokers=3, rtt_ms=10, heap="3g") as p:
        p.topics(live=12)
        for topic in TOPICS:
            create_topic(admin(p.east), NewTopic(topic, WIDTH, 1))
        partitions = [TopicPartition(topic, index) for topic in TOPICS for index in range(WIDTH)]
        producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
        for partition in partitions:
            for _ in range(EACH):
                producer.produce(partition.topic, os.urandom(10_000), partition=partition.partition)
            if len(producer) > 20_000:
                producer.flush(300)
        need(producer.flush(300) == 0, "inconclusive: the writes did not end")
        until(lambda: p.command("status", p.west)["lag_records"] == 0, "the copies", 300)
        until(lambda: attempt("check", "--bootstrap-server", p.west).returncode == 0, "a ready standby", 300)
        make_synchronous(p, "1s")
        writer = Writer(p.east, "live")
        until(lambda: writer.acks, "live writes")
        say("filled")

        began = time.monotonic()
        p.command("rehearsal start", p.west)
        started = time.monotonic()
        clone = admin(p.command("rehearsal serve", p.west)["bootstrap_servers"])
        served = time.monotonic()
        asked = dict.fromkeys(partitions, OffsetSpec.latest())
        ends = patiently(lambda: {end.result(120).offset for end in clone.list_offsets(asked).values()}, 300)
        answered = time.monotonic()
        need(ends == {EACH}, f"the clone's logs end at {ends}")
        p.command("rehearsal discard", p.west)
        degraded = [event for event in p.command("history", p.east)["events"] if event["kind"] == "degraded"]
        return (
            f"start {started - began:.1f} s, serve {served - started:.1f} s, "
            f"every partition answered {answered - served:.1f} s later, discard {time.monotonic() - answered:.1f} s; "
            f"production's longest gap {writer.gap(began)} s, degraded {len(degraded)} times"
        )


main(check)
