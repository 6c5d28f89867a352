"""librdkafka producers that commit offsets in transactions must go on after their group's coordinator has left their list of
brokers, since that broker stopped. There is no flip.

STOCK=1 runs Kafka without the agent, where they stand. DEBUG=eos,broker prints the client's log."""

import os
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, comes_true, create_topic, main, need, pair, until
from nodes import nodes
from synchronous import Attempt

STOCK = bool(os.environ.get("STOCK"))
LOG = {"debug": os.environ["DEBUG"]} if "DEBUG" in os.environ else QUIET
THREE_LOGS = ("--set", "offsets.topic.num.partitions=3", "--set", "transaction.state.log.num.partitions=3")

# Kafka gives names that differ by one letter neighbouring logs, so each broker has a group whose producer is another's.
GROUPS, IDS = "012", "ab"


class Pipeline:
    def __init__(self, servers, group, name):
        self.name, self.offset = name, 0
        self.group = Consumer({"group.id": group, **QUIET}).consumer_group_metadata()
        settings = {"transactional.id": name, "client.id": name, "transaction.timeout.ms": 600_000}
        self.producer = Producer({"bootstrap.servers": servers, **settings, **LOG})
        self.producer.init_transactions(120)

    def commit(self):
        self.offset += 1
        self.producer.begin_transaction()
        self.producer.send_offsets_to_transaction([TopicPartition("in", 0, self.offset)], self.group)
        self.producer.commit_transaction()

    def lacks(self, broker):
        with suppress(KafkaException):
            return broker not in self.producer.list_topics(timeout=10).brokers
        return False


def standing(pipelines):
    attempts = {each.name: Attempt(each.commit) for each in pipelines}
    comes_true(lambda: all(each.succeeded() for each in attempts.values()), 60)
    return [name for name, each in attempts.items() if not each.succeeded()]


def check():
    with pair("--combined", *THREE_LOGS, *(["--no-agent"] if STOCK else []), brokers=3) as p:
        create_topic(admin(p.east), NewTopic("in", 1, 3))
        pipelines = [Pipeline(p.east, f"g{group}", f"sink{group}{name}") for group in GROUPS for name in IDS]
        need(not standing(pipelines), "inconclusive: a first transaction did not end")
        stopped = nodes(p, "east")[-1]["id"]
        p.act("stop", f"east/{stopped}")
        until(lambda: all(each.lacks(stopped) for each in pipelines), "every producer has dropped the broker", 120)
        # A connection that still opens or closes would wake them by luck.
        time.sleep(5)
        stood = standing(pipelines)
        need(not stood, f"these stand: {stood}")
        return "every producer went on"


main(check)
