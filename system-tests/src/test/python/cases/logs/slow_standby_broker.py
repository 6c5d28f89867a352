"""One of the standby's brokers is frozen most of the time, but answers. The link must go round it, unless a partition
needs it. No acknowledged record may be lost through an election, a failover and a loss of power meanwhile.
Before that, a throttle for moves must hold back no follower that is in sync.

Kafka's session is too long to notice anything, and the link never degrades, so a wrong wait is a hang.
"""

import re
from pathlib import Path

from confluent_kafka.admin import NewPartitions

from lib import admin, main, named, need, pair, read, until, write
from logs import configure as alter
from logs import create
from nodes import Writer, checked, configure, nodes, stuttering
from synchronous import await_zero_loss

PARTITIONS, LOADED, SLOW = 3, 6, 203


def in_sync(p, topic):
    return [set(each.isrs) for each in admin(p.west).list_topics(topic, 20).topics[topic].partitions.values()]


def is_named(p):
    return f"broker-bypassed: Broker {SLOW} " in checked(p.west)[1]


def await_bypass(p):
    until(lambda: in_sync(p, "t") == [{201, 202}] * PARTITIONS and is_named(p), "the slow broker has left", 180)


def logged(p, pattern, *ids):
    return sum(len(re.findall(pattern, Path(p.folder, f"west/{each}/node.log").read_text())) for each in ids)


def joins(p):
    return logged(p, rf"Partition t-\d .*ISR updated to \S*{SLOW}", 201, 202)


def excuses(p):
    """On a starved machine the others may be as slow, or silent."""
    return logged(p, r"A broker that was slow|does not answer, so .*broker=20[12]", 291)


def write_past_a_throttle(p):
    """As after an election, the new partition's followers are in sync, but have had no answer yet."""

    def throttle(rate, replicas):
        for node in nodes(p, "west"):
            alter(p.west, str(node["id"]), {"follower.replication.throttled.rate": rate}, "broker")
        alter(p.west, "load", {"follower.replication.throttled.replicas": replicas})

    throttle("1", "*")
    write(p.east, "load", named("spends the quota", 0, 10))
    east = admin(p.east)
    east.create_partitions([NewPartitions("load", LOADED + 1)])["load"].result(60)
    until(lambda: LOADED in east.list_topics("load", 20).topics["load"].partitions, "the new partition")
    write(p.east, "load", ["new"], LOADED)
    throttle("1000000000", "")


def check():
    with pair("--set", "broker.session.timeout.ms=600000", brokers=3) as p:
        create(p, "t", {"min.insync.replicas": "2"}, PARTITIONS)
        create(p, "all", {"min.insync.replicas": "3"}, PARTITIONS)
        create(p, "load", {"min.insync.replicas": "2"}, LOADED)
        p.command("link alter", p.east, "--degrade-after", "never")
        await_zero_loss(p)
        steady, written = Writer(p.east, "load"), []

        def write_more(prefix):
            written.extend(named(prefix, 0, 10))
            for partition in range(PARTITIONS):
                write(p.east, "t", written[-10:], partition)

        write_past_a_throttle(p)
        with stuttering(nodes(p, "west")[2]):
            await_bypass(p)
            until(lambda: all(SLOW in each for each in in_sync(p, "all")), "min.insync.replicas is kept")
            write_more("bypassed")
            joined, excused = joins(p), excuses(p)
            write_more("kept out")
            need(joins(p) == joined or excuses(p) > excused, "the slow broker joined an ISR that did not need it")

            # It leads one partition. That leaves one replica of each in sync, so nothing is acknowledged until the slow one has joined.
            p.act("pause", "west/202")
            write_more("needed")
            p.act("resume", "west/202")
            await_bypass(p)
            await_zero_loss(p)
            write_more("again")
            steady.stop()
            need(p.fail_over()[0]["lossless"], "the failover was not lossless")

        p.act("power-loss", "west")
        for controller in p.layout["clusters"]["west"]["controllers"]:
            configure(controller, {"broker.session.timeout.ms": 9000})
        p.act("start", "west")
        until(lambda: p.command("status", p.west)["takes_writes"], "the new writer", 120)
        until(lambda: in_sync(p, "t") == [{201, 202, SLOW}] * PARTITIONS, "the broker is back", 180)
        need(all(read(p.west, "t", index) == written for index in range(PARTITIONS)), "records were lost or doubled")
        return "the link went round it, took it back when needed, and lost nothing"


main(check)
