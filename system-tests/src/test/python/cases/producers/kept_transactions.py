"""The open transactions of IDs that the link keeps go on after a lossless failover, under both versions and with their
offsets. So they do after a second one that directly follows a switchover. Other IDs' are aborted."""

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, main, need, pair, read, until, write
from polling import stored
from synchronous import await_zero_loss
from txns import Txns

PATIENT = 600_000


def send_offset(p, producer, offset):
    group = Consumer({"bootstrap.servers": p.clients, "group.id": "one", **QUIET}).consumer_group_metadata()
    producer.send_offsets_to_transaction([TopicPartition("in", 0, offset)], group, 60)


def send(producer, topic, value):
    producer.produce(topic, value, partition=0)
    need(producer.flush(60) == 0, f"{value} was not taken")


def commit(producer):
    try:
        producer.commit_transaction(120)
    except KafkaException as refusal:
        need(False, f"version 1 could not commit: {refusal}")


def succeed(java, *orders):
    for order in orders:
        need(java.ask(order) == "ok", f"{order}: {java.lines[-1]}")


def parts(report, field):
    return sorted((part["producer_id"], part["topic"]) for part in report[field])


def check():
    with pair("--combined", rtt_ms=60) as p:
        p.topics(**{"in": 1, "out": 1, "more": 1})
        p.command("link alter", p.east, "--degrade-after", "never", "--keep-transactions", "sink-.*")
        await_zero_loss(p)
        write(p.clients, "in", ["a", "b", "c"])
        java = Txns(p)
        for name, transactional_id in (
            ("two", "sink-2"),
            ("bare", "sink-bare"),
            ("undone", "sink-3"),
            ("other", "other"),
        ):
            java.must(f"{name} init {transactional_id} transaction.timeout.ms={PATIENT}", f"{name} begin")
        java.must("two send out 2a", "two offsets in 1", "bare offsets in 1", "undone send out no", "other send out no")
        one = Producer(
            {"bootstrap.servers": p.clients, "transactional.id": "sink-1", "transaction.timeout.ms": PATIENT, **QUIET}
        )
        one.init_transactions(60)
        one.begin_transaction()
        send(one, "out", "1a")
        send_offset(p, one, 1)

        p.act("kill", "east")
        dry = p.command("failover", p.west, "--dry-run")
        report = p.command("failover", p.west)
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        for field, count in (("kept_transactions", 3), ("aborted_transactions", 1)):
            need(len(report[field]) == count, f"{field}: {report[field]}")
            need(parts(dry, field) == parts(report, field), f"a dry run's {field}: {dry[field]}")

        succeed(java, "two send out 2b", "two send more 2c", "two offsets in 2", "two commit")
        succeed(java, "bare offsets in 3", "bare commit", "undone abort")
        need(java.ask("other commit").startswith("TransactionAbortable"), "an ID that is not kept could commit")
        send(one, "out", "1b")
        send_offset(p, one, 2)

        # The last one stays open through the rejoin, a switchover and the death of that new writer.
        p.act("start", "east")
        p.command("rejoin", p.east)
        await_zero_loss(p)
        p.command("switchover", p.east)
        p.act("kill", "east")
        again = p.command("failover", p.west, "--accept-loss")
        need(again["lossless"], f"inconclusive: {again['doubt']}")
        send(one, "more", "1c")
        send_offset(p, one, 3)
        commit(one)

        until(lambda: len(read(p.west, "out") + read(p.west, "more")) >= 6, "the last markers")
        results = read(p.west, "out") + read(p.west, "more")
        need(results == ["2a", "1a", "2b", "1b", "2c", "1c"], f"committed: {results}")
        offsets = [stored(p.west, group, "in") for group in ("two", "bare", "one")]
        need(offsets == [2, 3, 3], f"the groups are at {offsets}")
        return "the kept ones committed whole, and the other was aborted"


main(check)
