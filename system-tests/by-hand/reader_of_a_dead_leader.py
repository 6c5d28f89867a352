"""On stock Kafka, a broker dies before librdkafka's consumers have checked their positions with it as their new leader.
All must read on. Run it with src/test/python/cases/run.
"""

import time

from confluent_kafka import Consumer, ElectionType, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, until, write

PARTITIONS = 32
READERS = 100


def check():
    with pair("--no-agent", brokers=2) as p:
        client, electors = admin(p.east), []
        create_topic(client, NewTopic("t", PARTITIONS, replica_assignment=[[102, 101]] * PARTITIONS))

        def led_by(leader, in_sync):
            partitions = client.list_topics("t", timeout=30).topics["t"].partitions.values()
            return all(each.leader == leader and len(each.isrs) == in_sync for each in partitions)

        def dead_broker_leads():
            # A client sends this through a broker that it is given at random.
            electors.append(admin(p.east))
            electors[-1].elect_leaders(ElectionType.PREFERRED)
            return led_by(102, 2)

        def lacking(value):
            write(p.east, "t", [value])
            left, end = readers, time.monotonic() + 60
            while left and time.monotonic() < end:
                left = [each for each in left if value.encode() not in [got.value() for got in each.consume(99, 0.01)]]
            return len(left)

        p.act("stop", "east/102")
        p.act("start", "east/102")
        until(lambda: led_by(101, 2), "both replicas are in sync")
        for partition in range(PARTITIONS):
            write(p.east, "t", ["first"], partition)
        readers = [Consumer({"bootstrap.servers": p.east, "group.id": f"g{i}", **QUIET}) for i in range(READERS)]
        for reader in readers:
            reader.assign([TopicPartition("t", partition, 0) for partition in range(PARTITIONS)])
        need(not lacking("before"), "inconclusive: not all consumers read")

        p.act("kill", "east/102")
        until(dead_broker_leads, "the dead broker leads")
        until(lambda: led_by(101, 1), "it is fenced")
        p.act("start", "east/102")
        stopped = lacking("after")
        need(not stopped, f"{stopped} of {READERS} consumers read no more")
        return "all read on"


main(check, known=r"^\d+ of \d+ consumers read no more$", race=True, mode="async")
