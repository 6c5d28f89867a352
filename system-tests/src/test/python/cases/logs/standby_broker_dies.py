"""One of a level standby's brokers freezes, and later another is killed. Kafka's session is too long to notice either, and
the link never degrades. Writes must go on all the same, the first must come back, and a failover must keep every record.

Before that, a pause must fence nobody while an ISR is at its minimum, or the standby has a topic of its own.
"""

import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import configure
from synchronous import Write, await_zero_loss, make_synchronous

PARTITIONS = 3


def await_watch(p):
    def is_whole():
        topics = admin(p.west).list_topics(timeout=20).topics.values()
        return all(len(each.isrs) == len(each.replicas) for topic in topics for each in topic.partitions.values())

    until(is_whole, "every replica in sync", 120)
    await_zero_loss(p)
    # Nothing shows that a broker has had its neighbours' first answers, which takes 0.6 s at most.
    time.sleep(3)


def is_spared(p):
    await_watch(p)
    p.act("pause", "west/203")
    # Not a condition, since nothing should happen.
    time.sleep(2)
    p.act("resume", "west/203")
    return "so it is fenced" not in Path(p.folder, "west/291/node.log").read_text()


def check():
    with pair("--set", "broker.session.timeout.ms=600000", brokers=3) as p:
        p.topics(t=PARTITIONS, probe=1)
        p.command("link alter", p.east, "--exclude-topics", "own")
        make_synchronous(p, "never")
        configure(p.east, "probe", {"min.insync.replicas": "3"})
        need(is_spared(p), "a broker was fenced that an ISR needed")
        configure(p.east, "probe", {"min.insync.replicas": "2"})
        west = admin(p.west)
        create_topic(west, NewTopic("own", 1, 3))
        need(is_spared(p), "a broker of an unlinked topic was fenced")
        west.delete_topics(["own"])["own"].result(30)

        written = []
        for fault, node in (("pause", "west/201"), ("kill", "west/202")):
            await_watch(p)
            p.act(fault, node)
            need(Write(p.east, "probe", fault).is_acknowledged(20), f"writes stood still after the {fault} of {node}")
            written += named(fault, 0, 10)
            for partition in range(PARTITIONS):
                write(p.east, "t", written[-10:], partition)
            p.act("resume", "west/201")

        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], "the failover was not lossless")
        need(all(read(p.west, "t", index) == written for index in range(PARTITIONS)), "records were lost or doubled")
        return "each was fenced long before its session ended"


main(check, mode="async")
