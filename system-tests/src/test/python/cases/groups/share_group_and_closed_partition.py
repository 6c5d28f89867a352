"""One partition of two has no leader on the standby at a failover, and stays closed. A running share consumer must go on in
the other, and skip nothing in that one once it opens. CONTROL=1 gives both partitions two replicas, so that none is closed."""

import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import CONTROL, QUIET, Java, admin, main, missing, named, need, pair, read, say, until, write
from polling import finish

# The standby must be able to create its share state topic with one broker down.
SHARE = ("--set", "share.coordinator.state.topic.replication.factor=1")
SHARE += ("--set", "share.coordinator.state.topic.min.isr=1")
OFFSETS = "__consumer_offsets"
PATIENCE = 30


def await_start_offsets(p):
    """They cross as a reserved group's offsets, which no request may ask for. A key ends with group, topic and partition."""
    due = {b"__twinlog.share.queue\0\1t" + index.to_bytes(4, "big") for index in (0, 1)}
    consumer = Consumer({"bootstrap.servers": p.west, "group.id": "probe", "enable.auto.commit": False, **QUIET})

    def partitions():
        return consumer.list_topics(OFFSETS, 30).topics[OFFSETS].partitions

    until(partitions, "the standby's offsets topic")
    consumer.assign([TopicPartition(OFFSETS, index, -2) for index in partitions()])

    def crossed():
        for message in consumer.consume(1000, 0.2):
            due.difference_update([end for end in due if (message.key() or b"").endswith(end)])
        return not due

    until(crossed, "the start offsets on the standby", 120)
    consumer.close()


def check():
    with pair("--combined", *SHARE, brokers=2) as p:
        east, west = admin(p.east), admin(p.west)
        east.create_topics([NewTopic("t", 2, 2 if CONTROL else 1)])["t"].result(30)
        until(lambda: "t" in west.list_topics(timeout=30).topics, "the topic on the standby")
        placed = {each.replicas[0]: index for index, each in west.list_topics("t", 30).topics["t"].partitions.items()}
        need(len(placed) == 2, "inconclusive: both partitions are on one broker")
        reader = Java(p, "share", "ShareReader", p.clients, "t")

        def reads_both():
            for index in (0, 1):
                write(p.east, "t", [f"hello{index}"], index)
            return {"hello0", "hello1"} <= set(reader.lines)

        until(reads_both, "it reads both partitions", 120)
        p.settle()
        await_start_offsets(p)
        reader.tell("hold")
        until(lambda: "holding" in reader.lines, "it is busy")
        # The first answers the fetch under way.
        write(p.east, "t", ["fetched"], placed[202])
        kept = named("kept", 0, 20)
        write(p.east, "t", kept, placed[202])
        until(lambda: read(p.west, "t", placed[202])[-1] == kept[-1], "the records on the standby")
        alive = f"127.0.0.1:{p.layout['clusters']['west']['brokers'][0]['ports']['DIRECT']}"
        p.act("stop", "west/202")
        report, _ = p.fail_over()
        say("closed:", report["pending"])
        need(CONTROL or report["pending"], "inconclusive: no partition stayed closed")

        write(alive, "t", ["new"], placed[201])
        reader.tell("go")
        began = time.monotonic()
        while "new" not in reader.lines and time.monotonic() - began < PATIENCE:
            time.sleep(0.3)
        need("new" in reader.lines, f"the share group got nothing from the open partition in {PATIENCE} s")
        waited = time.monotonic() - began

        reader.tell("hold")
        until(lambda: reader.lines.count("holding") == 2, "it is busy again")
        p.act("start", "west/202")
        later = named("later", 0, 20)
        write(p.west, "t", later, placed[202])
        reader.tell("go")
        finish(p.west, "t", [reader.lines], placed[202])
        gone = missing(kept + later, reader.lines)
        need(not gone, f"in the partition that was closed, {gone}")
        return f"it went on after {waited:.0f} s"


main(check, mode="async")
