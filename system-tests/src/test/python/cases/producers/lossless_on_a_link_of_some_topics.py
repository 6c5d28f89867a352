"""On a link of some topics, a coordinator cannot always tell that a producer is the link's. One transaction began before the link,
and holds only offsets: a lossless failover must abort them. Two IDs that last wrote an unlinked topic start again behind a cut
line, and are answered like bystanders: the new writer must let those instances go on, and then refuse their predecessors.
A third has written nothing. Its second start must not be answered there, or the failover would bring its fenced instance back."""

from confluent_kafka import Consumer, KafkaException, TopicPartition

from coordinators import ONE_LOG, consumer, instance, is_silent
from lib import QUIET, Short, main, need, pair, read, until
from linking import create_topics, link
from settling import Payer
from synchronous import await_zero_loss


def hold_offset(p):
    producer = instance(p, "early")
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition("a", 0, 1)], consumer(p, "g").consumer_group_metadata(), 60)
    return producer


def goes_on(producer):
    """As a client does that aborts at its first error."""
    if producer.add("a") != 0 or producer.finish(False) != 0 or producer.add("a") != 0:
        return False
    until(lambda: producer.produce("a", 0) == 0, "its record")
    return producer.finish(True) == 0


def stable_offset(p):
    reader = Consumer({"bootstrap.servers": p.west, "group.id": "g", **QUIET})
    try:
        [stored] = reader.committed([TopicPartition("a", 0)], 5)
    except KafkaException:
        return None
    return None if stored.error else stored.offset


def check():
    wrong = []
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        create_topics(p, "a", "unlinked")
        early = hold_offset(p)
        # Its next start gets another producer ID, and not just the next epoch.
        older = Payer(p.east, "older", 2, "unlinked")
        link(p, "main", "--topics", "a", "--groups", "g", "--mode", "sync", "--degrade-after", "never")
        await_zero_loss(p)
        firsts = [older.pay(), Payer(p.east, "newer", 1, "unlinked").pay()]
        older.epoch += 1
        until(lambda: len(read(p.east, "unlinked")) == 2, "their markers")
        unused = Payer(p.east, "unused", 1, "a")
        # A linked write waits until all of that log has crossed.
        Payer(p.east, "third", 1, "a").pay()
        p.lag()
        seconds = [Payer(p.east, first.name, first.version, "a") for first in firsts]
        is_fenced = not is_silent(instance(p, unused.name).init_transactions)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        for first, second in zip(firsts, seconds):
            second.move(p.west)
            if not goes_on(second):
                wrong.append(f"the latest instance of {first.name} is fenced")
            first.move(p.west)
            if first.add("a") == 0:
                wrong.append(f"the fenced instance of {first.name} is back")
        unused.move(p.west)
        if is_fenced and unused.add("a") == 0:
            wrong.append(f"the fenced instance of {unused.name} is back")
        try:
            until(lambda: stable_offset(p) is not None, "the end of the offsets", 120)
        except Short:
            wrong.append(f"the offset of {early} stays open")
        need(stable_offset(p) != 1, "the offset was committed")
        need(not wrong, wrong)
        until(lambda: read(p.west, "a") == ["r0"] * 3, "the three commits")
        return "the offsets were aborted, and the latest instances went on"


main(check, mode="async")
