"""A deleted topic comes back with its group's last offset: if the group is in another link, and if it committed while the
link was paused. In that case both the writer's copy and the standby's must have it. A topic whose records had all been
deleted comes back too, and the offset of a group that was deleted a minute or a moment earlier does not. The offset of a
transaction that commits well after the deletion does."""

import time

from confluent_kafka import Consumer, Producer, TopicPartition

from deleting import kept_copies
from lib import QUIET, admin, committed, expect, main, named, need, pair, patiently, until, write
from linking import await_ready, commit, create_topics, link
from synchronous import high_watermark

TOPICS = ("b-other-link", "a-paused", "a-drained")


def delete(p, topic):
    tool = admin(p.east)
    tool.delete_topics([topic])[topic].result(60)
    until(lambda: topic in kept_copies(p, p.west), "the kept copy")


def drained_comes_back(p):
    tool = admin(p.east)
    (deleted,) = tool.delete_records([TopicPartition("a-drained", 0, 50)]).values()
    deleted.result(60)
    tool.delete_topics(["a-drained"])["a-drained"].result(60)
    if expect("a-drained" in kept_copies(p, p.west), "a topic without records is not kept"):
        p.command("link restore-topic", p.west, "--topic", "a-drained", "--as", "drained")
        found = high_watermark(p.west, "drained"), committed(p.west, "a-billing", "drained")
        expect(found == (50, 30), f"a topic without records came back with this end and offset: {found}")


def late_commit_comes_back(p):
    write(p.east, "a-input", named("order", 0, 50))
    patiently(lambda: commit(p.east, "a-pipeline", "a-input", 10))
    group = Consumer({"bootstrap.servers": p.east, "group.id": "a-pipeline", **QUIET}).consumer_group_metadata()
    settings = {"transactional.id": "a-pipeline", "transaction.timeout.ms": 600_000}
    producer = Producer({"bootstrap.servers": p.east, **settings, **QUIET})
    producer.init_transactions(90)
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition("a-input", 0, 20)], group, 60)
    delete(p, "a-input")
    until(lambda: kept_copies(p, p.west)["a-input"]["groups"], "the standby's first look at the offsets")
    time.sleep(5)  # Its second, if the first was early.
    producer.commit_transaction(60)
    p.command("link restore-topic", p.west, "--topic", "a-input", "--as", "input")
    offset = committed(p.west, "a-pipeline", "input")
    expect(offset == 20, f"a transaction committed 20 after the deletion, and the group has {offset}")


def delete_group(p):
    write(p.east, "a-searched", named("order", 0, 50))
    patiently(lambda: commit(p.east, "a-search", "a-searched", 40))
    patiently(lambda: commit(p.east, "a-late", "a-searched", 40))
    tool = admin(p.east)
    tool.delete_consumer_groups(["a-search"])["a-search"].result(60)
    return time.monotonic()


def group_stays_deleted(p, since):
    time.sleep(max(0, since + 61 - time.monotonic()))
    tool = admin(p.east)
    tool.delete_consumer_groups(["a-late"])["a-late"].result(60)
    delete(p, "a-searched")
    p.command("link restore-topic", p.west, "--topic", "a-searched", "--as", "searched")
    for group in "a-search", "a-late":
        offset = committed(p.west, group, "searched")
        expect(offset < 0, f"the deleted group {group} came back with offset {offset}")


def check():
    with pair("--no-link", "--combined") as p:
        create_topics(p, *TOPICS, "a-searched", "a-input", "a-stays", "b-stays")
        for name in "ab":
            link(p, name, "--mode", "sync", "--topics", f"{name}-.*", "--groups", f"{name}-.*")
        await_ready(p.west, "a", "b")
        since = delete_group(p)
        for topic in TOPICS:
            write(p.east, topic, named("order", 0, 50))
            patiently(lambda: commit(p.east, "a-billing", topic, 50 if topic == "a-paused" else 30))
            until(lambda: committed(p.west, "a-billing", topic) > 0, "the offset on the standby")
        delete(p, "b-other-link")

        p.command("link pause", p.east, "--link", "a")
        commit(p.east, "a-billing", "a-paused", 30)
        delete(p, "a-paused")
        time.sleep(5)  # The standby takes its first look at the offsets.
        p.command("link resume", p.east, "--link", "a")
        until(lambda: p.command("status", p.west, "--link", "a")["protection"] == "zero-loss", "zero loss")

        offsets = {}
        for cluster, topic in (("west", "b-other-link"), ("west", "a-paused"), ("east", "a-paused")):
            servers, offsets[cluster, topic] = getattr(p, cluster), "no copy"
            if topic in kept_copies(p, servers):
                p.command("link restore-topic", servers, "--topic", topic, "--as", f"saved-{topic}")
                offsets[cluster, topic] = committed(servers, "a-billing", f"saved-{topic}")
        need(set(offsets.values()) == {30}, f"the group had committed 30 in each, and has {offsets}")
        drained_comes_back(p)
        late_commit_comes_back(p)
        group_stays_deleted(p, since)
        return "each copy has its group's offset"


main(check)
