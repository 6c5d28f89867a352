"""One of a level standby's brokers freezes, and later another is killed. Kafka's session is too long to notice either. Writes
must go on without the link degrading, the first must come back, and a failover must keep every record.

Before that, a pause must fence nobody while an ISR is at its minimum, or the standby has a topic of its own. Writes then wait
for the broker in the first case, and go on without it in the second.
"""

import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import configure, state
from nodes import Writer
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


def is_spared(p, node, meanwhile):
    await_watch(p)
    p.act("pause", f"west/{node}")
    meanwhile()
    p.act("resume", f"west/{node}")
    return "so it is fenced" not in Path(p.folder, "west/291/node.log").read_text()


def degradings(p):
    return [each["summary"] for each in p.command("history", p.east)["events"] if each["kind"] == "degraded"]


def check():
    with pair("--set", "broker.session.timeout.ms=600000", brokers=3) as p:
        p.topics(t=PARTITIONS, probe=1)
        p.command("link alter", p.east, "--exclude-topics", "own")
        make_synchronous(p, "1s")
        before, steady = degradings(p), Writer(p.east, "probe")

        def goes_on():
            need(Write(p.east, "probe", b"next").is_acknowledged(20), "writes stood still")

        def waits():
            need(not Write(p.east, "probe", b"held").is_acknowledged(2), "a write passed a replica that it needs")

        configure(p.east, "probe", {"min.insync.replicas": "3"})
        need(is_spared(p, 203, waits), "a broker was fenced that an ISR needed")
        configure(p.east, "probe", {"min.insync.replicas": "2"})
        west = admin(p.west)
        create_topic(west, NewTopic("own", 1, 3))
        for replica in state(p.west, "probe").replicas[:2]:
            need(is_spared(p, replica, goes_on), "a broker of an unlinked topic was fenced")
        west.delete_topics(["own"])["own"].result(30)

        written = []
        for fault, node in (("pause", "west/201"), ("kill", "west/202")):
            await_watch(p)
            p.act(fault, node)
            goes_on()
            written += named(fault, 0, 10)
            for partition in range(PARTITIONS):
                write(p.east, "t", written[-10:], partition)
            p.act("resume", "west/201")

        steady.stop()
        log = Path(p.folder, "west/291/node.log").read_text()
        need(all(f"so it is fenced: broker={node}" in log for node in (201, 202)), "a silent broker was not fenced")
        need(degradings(p) == before, f"one broker degraded the link: {degradings(p)}")
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], "the failover was not lossless")
        need(all(read(p.west, "t", index) == written for index in range(PARTITIONS)), "records were lost or doubled")
        return "each was replaced long before its session ended, and the link stayed protected"


main(check, mode="async")
