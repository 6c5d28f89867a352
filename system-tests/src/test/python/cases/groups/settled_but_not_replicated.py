"""A link opens without a coordinator, which then settles while its follower is slow. Kafka answers a client that does not ask
for stable offsets from the high watermark, where the settlement is not yet. That client must wait, and not start elsewhere."""

import struct
import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG, commit
from holding import Hold
from lib import admin, committed, create_topic, main, named, need, pair, until, write
from nodes import nodes
from synchronous import await_zero_loss
from wire import Wire, text

OFFSET_FETCH, OFFSETS, GROUP = 9, "__consumer_offsets", "latecomer"


def shown(broker):
    """As Sarama, kafkajs and kafka-python ask. None for a refusal."""
    wire = Wire(f"127.0.0.1:{broker['ports']['DIRECT']}")
    asked = text(GROUP) + struct.pack(">i", 1) + text(GROUP) + struct.pack(">ii", 1, 0)
    refused = wire.error(OFFSET_FETCH, 2, asked, -2) or any(wire.answer[-4:-2])
    return None if refused else struct.unpack_from(">q", wire.answer, 14 + len(GROUP))[0]


def has_group(broker):
    return any(GROUP.encode() in log.read_bytes() for log in Path(broker["dir"]).glob(f"**/{OFFSETS}-0/*.log"))


def check():
    plain = ("--set", "offsets.topic.compression.codec=0", "--set", "replica.lag.time.max.ms=600000")
    with pair("--combined", *ONE_LOG, *plain, brokers=2) as p:
        # With one replica, so that the coordinators' fetcher is the only one.
        for topic in ("t", GROUP):
            create_topic(admin(p.east), NewTopic(topic, 1, 1))
            write(p.east, topic, named("r", 0, 10))
        until(commit(p, "t", 1), "the first commit")
        until(lambda: committed(p.west, "t", "t") == 1, "its copy")
        await_zero_loss(p)
        leader = admin(p.west).list_topics(OFFSETS, 30).topics[OFFSETS].partitions[0].leader
        coordinator, follower = sorted(nodes(p, "west"), key=lambda node: node["id"] != leader)

        keeper = Hold(p, coordinator, "io.twinlog.agent.groups.standby.Following", "step")
        keeper.wait()
        until(commit(p, GROUP, 7), "the commit that is not copied")
        await_zero_loss(p)
        p.act("kill", "east")
        p.command("failover", p.west)
        need(not has_group(coordinator), "inconclusive: the coordinator has the group already")

        fetcher = Hold(p, follower, "kafka.server.ReplicaFetcherThread", "processPartitionData")
        keeper.release()
        fetcher.wait()
        answers, end = set(), time.monotonic() + 3
        while time.monotonic() < end:
            answers.add(shown(coordinator))
            time.sleep(0.1)
        written = has_group(coordinator)
        fetcher.release()
        need(answers <= {None, 7}, f"the group had committed 7, and was told {answers}")
        until(lambda: shown(coordinator) == 7, "the committed offset")
        return f"the client waited (the settlement was {'' if written else 'not '}written meanwhile)"


main(check)
