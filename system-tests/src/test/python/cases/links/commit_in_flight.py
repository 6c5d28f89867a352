"""A link is made while a commit's marker has reached one topic and is refused by another. The standby must not be promotable
until it has both, and a failover must keep both."""

import struct
from contextlib import suppress

from confluent_kafka import Producer
from confluent_kafka.admin import ConfigResource, NewTopic

from lib import QUIET, Short, admin, create_topic, main, need, pair, read, until
from linking import link
from logs import configure
from nodes import nodes
from wire import Wire

DEBIT, CREDIT = "debit", "credit"
UNREGISTER_BROKER = 64


def is_strict(p):
    asked = ConfigResource("topic", CREDIT)
    client = admin(p.east)
    return client.describe_configs([asked])[asked].result(30)["min.insync.replicas"].value == "2"


def linked(p):
    """It is refused until the driver has seen the broker go."""
    with suppress(Short):
        link(p, "main")
        return True


def read_status(p):
    return p.command("status", p.west)


def is_stalled(p):
    return any(problem["code"] == "recovery_point_stalled" for problem in read_status(p)["problems"])


def check():
    with pair("--no-link", brokers=2) as p:
        first, second = (node["id"] for node in nodes(p, "east"))
        east = admin(p.east)
        for topic in (DEBIT, CREDIT):
            create_topic(east, NewTopic(topic, 1, replica_assignment=[[first, second]]))
        producer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "teller", "transaction.timeout.ms": 600_000, **QUIET}
        )
        producer.init_transactions(60)
        producer.begin_transaction()
        for topic in (DEBIT, CREDIT):
            producer.produce(topic, "paid", partition=0)
        need(producer.flush(60) == 0, "inconclusive: no records")
        p.act("stop", f"east/{second}")
        configure(p.east, CREDIT, {"min.insync.replicas": "2"})
        until(lambda: is_strict(p), "the setting on the leader")
        producer.commit_transaction(120)
        until(lambda: read(p.east, DEBIT), "the first marker")
        need(not read(p.east, CREDIT), "inconclusive: the second marker has landed")

        unregistered = Wire(p.east).error(UNREGISTER_BROKER, 0, struct.pack(">bib", 0, second, 0), 5)
        need(unregistered == 0, f"inconclusive: broker {second} stays registered: {unregistered}")
        until(lambda: linked(p), "the link")
        until(lambda: read_status(p)["promotable"] or is_stalled(p), "a point, or the lack of one", 120)
        need(not read_status(p)["promotable"], "a failover would keep half a transaction")
        configure(p.east, CREDIT, {"min.insync.replicas": "1"})
        until(lambda: read(p.west, CREDIT), "the commit on the standby", 120)
        p.settle()
        p.fail_over()
        need(read(p.west, DEBIT) == read(p.west, CREDIT) == ["paid"], "the failover lost a half")
        return "it crossed whole"


main(check, mode="async")
