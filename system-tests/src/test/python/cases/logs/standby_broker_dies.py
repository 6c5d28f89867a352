"""One of a level standby's brokers freezes, and later another is killed. Kafka's session is too long to notice either, and
the link never degrades. Writes must go on all the same, the first must come back, and a failover must keep every record."""

import time

from lib import admin, main, named, need, pair, read, until, write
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


def check():
    with pair("--set", "broker.session.timeout.ms=600000", brokers=3) as p:
        p.topics(t=PARTITIONS, probe=1)
        make_synchronous(p, "never")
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


main(check)
