"""The old writer is cut off from the other sites, but not from clients, and a topic has grown on the new one. It must not teach
the old size to anyone. It still names the way out, and a client that has yet to leave keeps its partitions."""

import struct

from confluent_kafka.admin import NewPartitions

from lib import admin, main, need, pair, until
from synchronous import await_zero_loss
from wire import HUNG_UP, NOT_LEADER, Wire, text

METADATA = 3
ONE_TOPIC, ALL_TOPICS, NO_TOPICS = struct.pack(">i", 1) + text("grown"), struct.pack(">i", -1), struct.pack(">i", 0)


def told(client, topics):
    """How many brokers the answer names, and how many partitions. None after a hang-up."""
    brokers = client.error(METADATA, 1, topics, 2)
    if brokers == HUNG_UP:
        return None
    _, named, rest = client.answer.partition(text("grown"))
    return brokers, struct.unpack_from(">i", rest, 1)[0] if named else 0


def check():
    with pair("--combined", "--mode", "sync") as p:

        def java(requests):
            client = Wire(p.layout["clusters"]["east"]["clients"], software="apache-kafka-java")
            client.correlation_id = requests
            return client

        p.topics(grown=1)
        await_zero_loss(p)
        p.act("isolate", "east")
        p.command("failover", p.west)
        west = admin(p.west)
        west.create_partitions([NewPartitions("grown", 7)])["grown"].result(30)
        until(lambda: told(java(1), NO_TOPICS) == (2, 0), "the way out")
        for who, answer, right in (
            ("a new client", told(java(1), ONE_TOPIC), (2, 0)),
            ("a list of topics", told(java(1), ALL_TOPICS), None),
            ("a client that has left", told(java(1000), ONE_TOPIC), None),
        ):
            need(answer == right, f"{who} got the old writer's brokers and partitions: {answer}")
        staying = java(1000)
        need(staying.produce("grown", 0) == NOT_LEADER, "inconclusive: the write was not refused")
        need(told(java(1), ONE_TOPIC) == (2, 0), "a new namesake of a staying client got the old writer's partitions")
        need(told(java(1002), ONE_TOPIC) == (2, 1), "a staying client was not shown out with its partitions")
        return "the old writer taught nobody its topics"


main(check)
