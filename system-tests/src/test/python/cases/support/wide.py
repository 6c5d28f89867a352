"""A pair at full width, for timings by hand. PARTITIONS (12000) have one replica each, on three brokers a side."""

import os

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, attempt, create_topic, need, pair, until

WIDTH = 250
TOPICS = [f"t{index}" for index in range(int(os.environ.get("PARTITIONS", 12_000)) // WIDTH)]
PARTITIONS = [TopicPartition(topic, index) for topic in TOPICS for index in range(WIDTH)]


def wide_pair():
    return pair("--mode", "async", "--no-light", brokers=3, rtt_ms=60, heap="3g")


def create_topics(p):
    for topic in TOPICS:
        create_topic(admin(p.east), NewTopic(topic, WIDTH, 1))


def fill(p, each, size):
    producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
    for partition in PARTITIONS:
        for _ in range(each):
            producer.produce(partition.topic, os.urandom(size), partition=partition.partition)
        if len(producer) > 20_000:
            producer.flush(300)
    need(producer.flush(300) == 0, "inconclusive: the writes did not end")


def await_copies(p):
    until(lambda: p.command("status", p.west)["lag_records"] == 0, "the copies", 300)
    until(lambda: attempt("check", "--bootstrap-server", p.west).returncode == 0, "a ready standby", 300)
