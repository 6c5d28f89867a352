"""Exactly-once pipelines in librdkafka and Java, which take the same orders. A pipeline's group and transactional ID have its name."""

import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, need
from linking import create_topics, link
from synchronous import await_zero_loss
from txns import Txns

TIMEOUT_MS = 600_000
PATIENCE_S = 60


def link_some_topics(p, *more):
    """The topic "linked" and all groups. Each cluster has an "input" and an "output" of its own."""
    create_topics(p, "linked")
    link(p, "main", "--topics", "linked.*", "--mode", "sync", "--follow-listener", "CLIENTS", *more)
    for cluster in (admin(p.east), admin(p.west)):
        for name in ("input", "output"):
            create_topic(cluster, NewTopic(name, 1, p.brokers))
    await_zero_loss(p)


def stable_offset(servers, group, topic, seconds=PATIENCE_S):
    """None if a transaction holds it for that long."""
    consumer, end = Consumer({"bootstrap.servers": servers, "group.id": group, **QUIET}), time.monotonic() + seconds
    while time.monotonic() < end:
        with suppress(KafkaException):
            [stored] = consumer.committed([TopicPartition(topic, 0)], seconds)
            if not stored.error:
                return stored.offset
        time.sleep(0.3)
    return None


class Librdkafka:
    """Answers the orders of Txn.java."""

    def __init__(self, servers):
        self.servers, self.producers = servers, {}

    def ask(self, line):
        name, order, *words = line.split()
        try:
            self.obey(name, order, words)
            return "ok"
        except KafkaException as error:
            return str(error)

    def obey(self, name, order, words):
        if order == "init":
            settings = {"transactional.id": words[0], "transaction.timeout.ms": TIMEOUT_MS}
            self.producers[name] = Producer({"bootstrap.servers": self.servers, **settings, **QUIET})
        producer = self.producers[name]
        if order == "init":
            producer.init_transactions(PATIENCE_S)
        elif order == "begin":
            producer.begin_transaction()
        elif order == "send":
            producer.produce(words[0], words[1], partition=0)
            producer.flush(PATIENCE_S)
        elif order == "offsets":
            group = Consumer({"group.id": name, **QUIET}).consumer_group_metadata()
            producer.send_offsets_to_transaction([TopicPartition(words[0], 0, int(words[1]))], group, PATIENCE_S)
        else:
            getattr(producer, f"{order}_transaction")(PATIENCE_S)


class Pipeline:
    def __init__(self, library, servers, name, source="input", sink="output"):
        self.library, self.servers, self.name, self.source, self.sink = library, servers, name, source, sink
        self.offset = 0
        self.start()

    def ask(self, order):
        return self.library.ask(f"{self.name} {order}")

    def must(self, *orders):
        for order in orders:
            answer = self.ask(order)
            need(answer == "ok", f"{self.name} cannot {order}: {answer}")

    def start(self):
        self.must(f"init {self.name} transaction.timeout.ms={TIMEOUT_MS} max.block.ms={PATIENCE_S * 1000}")

    def prepare(self):
        """Leaves a transaction open that holds only offsets."""
        self.offset += 1
        self.must("begin", f"offsets {self.source} {self.offset}")

    def write(self):
        self.must(f"send {self.sink} {self.result()}")

    def result(self):
        return f"{self.name}-{self.offset}"

    def commit(self):
        self.must("commit")
        stable = self.stable_offset()
        need(stable == self.offset, f"{self.name} committed offset {self.offset}, and its group has {stable}")

    def stable_offset(self):
        return stable_offset(self.servers, self.name, self.source)

    def run(self):
        """One batch without a result, and one with."""
        self.prepare()
        self.commit()
        self.prepare()
        self.write()
        self.commit()


def libraries(p, cluster):
    """By name, one of each transaction version."""
    servers = getattr(p, cluster)
    return {"librdkafka": Librdkafka(servers), "java": Txns(p, f"txn-{cluster}", servers=servers)}
