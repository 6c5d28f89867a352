"""West's group coordinator is frozen from before a transaction's offsets until after a switchover, and keeps its leadership. The transaction
commits on west. The coordinator wakes to the marker while its controller pauses for three seconds. The offsets must count.
CONTROL=1 wakes the coordinator before the commit."""

import os
import signal
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import CONTROL, QUIET, Java, admin, committed, main, named, need, pair, read, say, write


def check():
    with pair("--combined", "--set", "broker.session.timeout.ms=180000") as p:
        p.topics(t=1, out=1)
        p.command("link alter", p.east, "--exclude-topics", "own", "--exclude-groups", "own")
        p.act("add-broker", "west")
        need(
            Java(p, "move", "Move", p.west, "__consumer_offsets", "202").process.wait(180) == 0,
            "inconclusive: the coordinators did not move",
        )

        def send(node, which):
            return os.kill(int(open(f"{p.folder}/west/{node}/pid").read().split()[0]), which)

        def begin(servers, group, topic, result):
            producer = Producer(
                {
                    "bootstrap.servers": servers,
                    "transactional.id": group,
                    "transaction.timeout.ms": 600000,
                    "socket.timeout.ms": 5000,
                    "socket.connection.setup.timeout.ms": 3000,
                    **QUIET,
                }
            )
            producer.init_transactions(60)
            metadata = Consumer({"bootstrap.servers": servers, "group.id": group, **QUIET}).consumer_group_metadata()
            producer.begin_transaction()
            producer.produce(result, b"result", partition=0)
            producer.flush(30)
            return producer, lambda: producer.send_offsets_to_transaction([TopicPartition(topic, 0, 50)], metadata, 60)

        # West's own work leaves its transaction coordinator connected to the group coordinator.
        tool = admin(p.west)
        tool.create_topics([NewTopic("own", 1, replica_assignment=[[201]])])["own"].result(30)
        own, offsets = begin(p.west, "own", "own", "own")
        offsets()
        own.commit_transaction(60)
        time.sleep(1)
        tool.delete_topics(["own"])["own"].result(30)
        # A link of some topics only would ask the frozen coordinator before it let the commit in.
        p.command("link alter", p.east, "--exclude-topics", "", "--exclude-groups", "")
        write(p.east, "t", named("r", 0, 100))
        producer, offsets = begin(p.clients, "g", "t", "out")
        p.settle()
        try:
            send(202, signal.SIGSTOP)
            time.sleep(3)
            offsets()
            p.command("switchover", p.west)
            say("switched over")
            if CONTROL:
                send(202, signal.SIGCONT)
                time.sleep(8)
            producer.commit_transaction(60)
            time.sleep(1)
            send(201, signal.SIGSTOP)
            send(202, signal.SIGCONT)
            time.sleep(3)
        finally:
            send(202, signal.SIGCONT)
            send(201, signal.SIGCONT)
        time.sleep(10)
        say("read-committed output:", read(p.west, "out"))
        try:
            stored = (
                Consumer({"bootstrap.servers": p.west, "group.id": "g", **QUIET})
                .committed([TopicPartition("t", 0)], 40)[0]
                .offset
            )
        except KafkaException as failure:
            stored = failure.args[0].name()
        need(
            stored == 50,
            f"the transaction committed, but a stable fetch of its offset got {stored}, and a plain one {committed(p.west, 'g', 't')}",
        )
        return "the offsets count"


main(check)
