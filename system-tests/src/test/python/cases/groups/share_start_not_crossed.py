"""`latest` share groups have no start offset on the standby at a failover, and are busy then. One began behind another
topic's backlog, and one behind a cut line, where an old group also took up the topic. None may skip a record that
survives, or one written to the new writer. A group that is new just after the failover may be a lost one.

An idle group is reset as soon as the new writer allows it, and later loses its offsets by an order. Both must stand,
and the order must not make it skip records of another topic, which it may have taken up unheard."""

import os
import time

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, Java, main, missing, named, need, pair, read, until, write
from polling import finish

OFFSETS = "__consumer_offsets"
QUICK_JOINS = ("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500")


def begin(p, servers, topic, *groups):
    """Returns their readers once each has its position."""
    readers = [Java(p, f"{group}-{topic}", "ShareReader", p.clients, topic, group) for group in groups]
    finish(servers, topic, [reader.lines for reader in readers])
    return readers


def order(p, servers, *steps):
    tool = Java(p, "tool", "Queue", servers, *steps)
    until(lambda: "done" in tool.lines, f"the orders {steps}", 180)
    return tool.lines


def hold(p, readers):
    for reader in readers:
        reader.tell("hold")
    until(lambda: all("holding" in reader.lines for reader in readers), "they are busy")
    # It answers the fetches under way, so that the next are sent only after "go".
    write(p.east, "t", ["fetched"])


def await_beginning(p, group):
    """The writer notes it within a second, under a key that ends with the group and the partition."""
    consumer = Consumer({"bootstrap.servers": p.west, "group.id": "probe", "enable.auto.commit": False, **QUIET})
    partitions = consumer.list_topics(OFFSETS, 30).topics[OFFSETS].partitions
    consumer.assign([TopicPartition(OFFSETS, index, -2) for index in partitions])
    end = f"__twinlog.share.{group}".encode() + bytes(4)
    crossed = False
    deadline = time.monotonic() + 30
    # If it never comes, the skipped records tell.
    while not crossed and time.monotonic() < deadline:
        crossed = any((message.key() or b"").endswith(end) for message in consumer.consume(1000, 0.2))
    consumer.close()


def check():
    with pair("--combined", *QUICK_JOINS) as p:
        p.topics(t=1, earlier=1, bulk=1)
        begin(p, p.east, "earlier", "old")
        write(p.east, "t", named("before", 0, 10))
        order(p, p.east, "5")
        await_beginning(p, "queue")
        p.settle()

        p.command("link alter", p.east, "--throttle", "100000")
        p.command("link pause", p.east)
        write(p.east, "bulk", [os.urandom(50_000).hex() for _ in range(400)])
        p.command("link resume", p.east)
        [behind] = begin(p, p.east, "t", "behind")
        hold(p, [behind])
        kept = named("kept", 0, 50)
        write(p.east, "t", kept)
        await_beginning(p, "behind")
        until(lambda: read(p.west, "t")[-1] == kept[-1], "the records on the standby")

        p.lag()
        unheard = begin(p, p.east, "t", "cut", "old")
        hold(p, unheard)
        p.act("kill", "east")
        reset = Java(p, "reset", "Queue", p.clients, "2")
        cuts = {(e["topic"], e["partition"]): e["cut_offset"] for e in p.command("failover", p.west)["partitions"]}
        need(cuts["bulk", 0] < 400, "inconclusive: there was no backlog")

        new = named("new", 0, 100)
        write(p.west, "t", new)
        due = {"behind": (behind, kept + new), "cut": (unheard[0], new), "old": (unheard[1], new)}
        for reader, _ in due.values():
            reader.tell("go")
        [newcomer] = begin(p, p.west, "t", "newcomer")
        until(lambda: write(p.west, "t", ["last"]) or all("last" in r.lines for r, _ in due.values()), "the end", 120)
        wrong = {group: gone for group, (reader, values) in due.items() if (gone := missing(values, reader.lines))}
        need(not wrong, wrong)
        need("before0" not in behind.lines + unheard[0].lines + unheard[1].lines, "a group went back before its start")
        need(not missing(new, newcomer.lines), "a group that may be lost began at the end")
        need("before0" not in newcomer.lines, "a new group began long before the loss")

        until(lambda: "done" in reset.lines, "the reset", 180)
        write(p.west, "earlier", new)
        start = order(p, p.west, "start", "forget")[0]
        wrong = [f"after a reset to 2 it has the {start}"] * (start != "start 2")
        [again] = begin(p, p.west, "t", "queue")
        wrong += ["without offsets it began before the end"] * bool(set(new) & set(again.lines))
        [elsewhere] = begin(p, p.west, "earlier", "queue")
        wrong += ["the order made it skip another topic's records"] * bool(missing(new, elsewhere.lines))
        need(not wrong, wrong)
        return "nothing skipped"


main(check, mode="async")
