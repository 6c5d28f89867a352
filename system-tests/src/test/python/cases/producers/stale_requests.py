"""Requests that reach the new writer after a failover, but rest on what was before it: a write that the network held, a
deletion that followed a lost commit, the commit that Flink repeats at each restart, and a write of Connect's leader.
Of one deletion's group nothing had crossed, and another group had got as far."""

import struct
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from lib import QUIET, committed, main, named, need, pair, read, until, write
from polling import Polling
from settling import FENCED, OTHER_PRODUCER_ID, Payer
from wire import HUNG_UP, Wire, text

THROUGH, FRESH = "payroll-byaccount-repartition", "payroll-bymonth-repartition"
PURGED = ("orders", "jobs", "unheard", THROUGH, FRESH)
REBALANCING = 27


def commit(servers, topic, offset, group="payroll"):
    consumer = Consumer({"bootstrap.servers": servers, "group.id": group, **QUIET})
    consumer.assign([TopicPartition(topic, 0)])
    consumer.committed([TopicPartition(topic, 0)], 60)
    consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
    consumer.close()


def delete(servers, topic, offset):
    """Whether the records were deleted, at the request of an admin client that is named like that of Kafka Streams."""
    client, codes = AdminClient({"bootstrap.servers": servers, "client.id": "payroll-1-admin", **QUIET}), []

    def answered():
        try:
            next(iter(client.delete_records([TopicPartition(topic, 0, offset)]).values())).result(60)
            codes.append(0)
        except KafkaException as refused:
            codes.append(refused.args[0].code())
        return codes[-1] in (0, KafkaError.POLICY_VIOLATION)

    until(answered, "an answer to the deletion")
    return codes[-1] == 0


def abort(payer):
    return payer.end(False)


def renew(payer):
    """Asks for a new identity, as a Java 3 producer does after an abortable error, and forgets it."""
    name = bytes([len(payer.name) + 1]) + payer.name.encode()
    body = b"\0" + name + struct.pack(">iqh", 600_000, payer.producer_id, payer.epoch) + b"\0"
    return payer.coordinate(22, 4, body, 5)


class Worker(Wire):
    """The only member of the Connect group `workers`."""

    def join(self):
        protocols = text("connect") + struct.pack(">i", 1) + text("default") + struct.pack(">i", 0)
        body = text("workers") + struct.pack(">ii", 300_000, 60_000) + text("") + protocols
        need(self.coordinate(11, 2, body, 4) == 0, "inconclusive: the worker cannot join")
        leader = 10 + len(text("default"))
        size = struct.unpack_from(">h", self.answer, leader)[0]
        self.member = text("workers") + self.answer[6:10] + self.answer[leader : leader + 2 + size]
        need(self.coordinate(14, 1, self.member + struct.pack(">i", 0), 4) == 0, "inconclusive: it cannot sync")

    def beat(self):
        return self.coordinate(12, 1, self.member, 4)


def check():
    with pair() as p:
        p.topics(**{name: 1 for name in ("pay", "sink", "configs", *PURGED, "shared")})
        east, west = (p.layout["clusters"][name]["clients"] for name in ("east", "west"))
        for topic in (*PURGED, "shared"):
            write(east, topic, named("r", 0, 10))
        settings = {"auto.offset.reset": "earliest", "enable.auto.commit": False}
        beginner = Polling(east, "beginner", lambda c: c.subscribe(["jobs"]), **settings)
        until(lambda: len(beginner.seen) == 10, "a new group reads", 120)
        commit(east, "shared", 10)
        for topic in ("orders", THROUGH):
            commit(east, topic, 3)
        flink, leader = Payer(east, "sink-0-1", 1, "sink"), Payer(east, "connect-cluster-workers", 2, "configs")
        flink.software = "apache-kafka-java"
        flink.begin()
        closings = {Payer(east, "sink-1-1", 1, "sink"): abort, Payer(east, "sink-2-1", 1, "sink"): renew}
        for closing in closings:
            closing.software = flink.software
            closing.begin()
        p.settle()
        until(lambda: committed(p.west, "payroll", THROUGH) == 3, "the offsets on the standby")
        held = Wire(west, 777)
        held.connect()
        p.lag()
        until(lambda: Wire(east, 777).produce("pay", 0) == 0, "the old writer acknowledges the write's twin")
        for topic in ("orders", THROUGH, FRESH):
            commit(east, topic, 10)
        for topic in ("unheard", "shared"):
            commit(east, topic, 10, "newcomer")
        beginner.consumer.commit(offsets=[TopicPartition("jobs", 0, 10)], asynchronous=False)
        p.fail_over()
        until(lambda: Wire(west, 779).produce("pay", 0) == 0, "west writes")
        wrong = []

        if held.produce("pay", 0) != HUNG_UP:
            wrong.append("a write on a connection from before the failover is taken")
        else:
            need(held.produce("pay", 0) == 0, "the write is refused on a new connection too")

        for topic in PURGED:
            if delete(west, topic, 10) or len(read(p.west, topic)) != 10:
                wrong.append(f"unread records of {topic} are deleted")
        if not wrong:
            need(delete(west, THROUGH, 3), "a deletion up to the group's offset is refused")
            commit(west, THROUGH, 10)
            need(delete(west, THROUGH, 10), "a deletion is refused although the group has read the records again")
            for topic in ("jobs", "unheard"):
                need(delete(p.west, topic, 10), f"an operator's deletion in {topic} is refused on a direct listener")

        flink.move(west)
        answers = [flink.end(True) for _ in range(2)]
        if answers != [OTHER_PRODUCER_ID, FENCED]:
            wrong.append(f"an older Flink's repeated commit gets {answers}")
        for closing, close in closings.items():
            closing.move(west)
            answers = [closing.end(True), close(closing), closing.end(True)]
            if answers != [OTHER_PRODUCER_ID, 0, FENCED]:
                wrong.append(f"an older Flink's commit, its {close.__name__} and its repeated commit get {answers}")

        worker = Worker(west)
        worker.join()
        need(worker.beat() == 0, "inconclusive: the group is not stable")
        need(leader.repeat(west) == "abortable", "inconclusive: the leader's transaction did not fail")
        end = time.monotonic() + 30
        while worker.beat() != REBALANCING and time.monotonic() < end:
            time.sleep(0.3)
        if worker.beat() != REBALANCING:
            wrong.append("Connect's leader is not made to claim its topic again")
        need(not wrong, wrong)
        need(not delete(west, "shared", 10), "a lost group's deletion passes where another group has reached it")
        return "none took effect, and each client can go on"


main(check, mode="async")
