"""For cases on a synchronous link."""

import threading
from contextlib import suppress
from pathlib import Path

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import OffsetSpec

from lib import QUIET, admin, patiently, until
from nodes import nodes


def protection(p, cluster):
    return p.command("status", cluster)["protection"]


def await_zero_loss(p):
    until(lambda: protection(p, p.east) == protection(p, p.west) == "zero-loss", "zero loss")


def make_synchronous(p, degrade_after):
    p.command("link alter", p.east, "--mode", "sync", "--degrade-after", degrade_after)
    await_zero_loss(p)


def high_watermark(servers, topic):
    client, partition = admin(servers), TopicPartition(topic, 0)
    return patiently(lambda: client.list_offsets({partition: OffsetSpec.latest()})[partition].result(30)).offset


def is_stored(p, topic, value, cluster="east"):
    """Whether the cluster's first broker has it in its log, whoever may read it."""
    return any(value in file.read_bytes() for file in Path(nodes(p, cluster)[0]["log_dir"]).glob(f"{topic}-0/*.log"))


class Write:
    """One record, whose answer need not come."""

    def __init__(self, servers, topic, value, acks="all"):
        self.errors = []
        self.producer = Producer({"bootstrap.servers": servers, "acks": acks, **QUIET})
        self.producer.produce(topic, value, partition=0, on_delivery=lambda error, _: self.errors.append(error))

    def is_acknowledged(self, seconds):
        self.producer.flush(seconds)
        return self.errors == [None]


class Attempt(threading.Thread):
    """A call whose answer need not come."""

    def __init__(self, call):
        super().__init__(daemon=True)
        self.call, self.returned = call, False
        self.start()

    def run(self):
        with suppress(Exception):
            self.call()
            self.returned = True

    def succeeded(self):
        return self.returned
