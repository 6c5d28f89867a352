"""The new writer's coordinator rejects one group's members in the middle of a settlement. Every group keeps its offsets, that
group joins again, and another's member stays."""

from confluent_kafka import Consumer, TopicPartition

from coordinators import ONE_LOG
from lib import QUIET, admin, committed, main, named, need, pair, patiently, until, write
from logs import configure
from nodes import Log
from synchronous import await_zero_loss

CLIENT_IDS = {"small": "small", "large": "x" * 6000}


def members(cluster, group):
    client = admin(cluster)
    described = patiently(lambda: client.describe_consumer_groups([group])[group].result(30))
    return [member.member_id for member in described.members]


def join(p, group):
    settings = {"group.id": group, "client.id": CLIENT_IDS[group], "session.timeout.ms": 300_000}
    consumer = Consumer({"bootstrap.servers": p.clients, "enable.auto.commit": False, **settings, **QUIET})
    consumer.subscribe(["t"])
    until(lambda: consumer.poll(0.1) is None and consumer.assignment(), f"the assignment of {group}")
    consumer.commit(offsets=[TopicPartition("t", 0, 3)], asynchronous=False)
    return consumer


def check():
    with pair("--combined", *ONE_LOG, "--set", "offsets.topic.compression.codec=0") as p:
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 5))
        consumers = {group: join(p, group) for group in CLIENT_IDS}
        until(lambda: committed(p.west, "large", "t") == 3, "the copies")
        configure(p.west, "__consumer_offsets", {"max.message.bytes": "5000"}, "topic")
        await_zero_loss(p)
        staying, log = members(p.east, "small"), Log(p, "west")

        p.command("switchover", p.west)

        log.wait_for("settled step by step")
        log.wait_for("The members of group large could not be carried over")
        offsets = {group: committed(p.west, group, "t") for group in CLIENT_IDS}
        need(set(offsets.values()) == {3}, f"each group had committed 3, and they have {offsets}")
        need(members(p.west, "small") == staying, "the other group lost its member")
        configure(p.west, "__consumer_offsets", {"max.message.bytes": "1000000"}, "topic")
        large = consumers["large"]
        until(lambda: (large.poll(0.1), members(p.west, "large"))[1], "the large group joins again")
        return "the offsets and the other group were carried over"


main(check)
