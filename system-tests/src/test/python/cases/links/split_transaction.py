"""`link alter` takes a group and a topic out of two open transactions. No switchover may carry the rest of them, and one that
aborts them must leave no offsets open on the old writer.
Nor may it carry one from before the link that is split only after a dry run.
Another leaves the link whole, and must go on.
One that holds only an unlinked topic's offsets must hold up nothing, and go on too."""

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, Short, attempt, main, named, need, pair, read, until, write
from linking import await_ready, commit, create_topics, link


def begin(p, name, topics, group, source="orders"):
    producer = Producer(
        {"bootstrap.servers": p.east, "transactional.id": name, "transaction.timeout.ms": 900_000, **QUIET}
    )
    producer.init_transactions(60)
    producer.begin_transaction()
    for topic in topics:
        producer.produce(topic, name, partition=0)
    need(producer.flush(60) == 0, "inconclusive: no records")
    member = Consumer({"bootstrap.servers": p.east, "group.id": group, **QUIET}).consumer_group_metadata()
    producer.send_offsets_to_transaction([TopicPartition(source, 0, 4)], member, 60)
    return producer


def stable_offset(servers, group):
    try:
        consumer = Consumer({"bootstrap.servers": servers, "group.id": group, **QUIET})
        return consumer.committed([TopicPartition("orders", 0)], 60)[0].offset
    except KafkaException:
        raise Short(f"the offsets of {group} stay open") from None


def await_refusal(p, names):
    def is_refused():
        done = attempt("switchover", "--bootstrap-server", p.west)
        need(done.returncode, f"the switchover carried a part of {names}")
        return f"transactions of {names} were open" in done.stderr

    until(is_refused, f"a refusal that names {names}", 120)


def check():
    with pair("--no-link") as p:
        create_topics(p, "orders", "debits", "credits")
        early = begin(p, "early", [], "outside")
        link(p, "main", "--topics", "orders|debits|credits", "--groups", "leaves|stays")
        await_ready(p.west, "main")
        until(lambda: not attempt("switchover", "--bootstrap-server", p.west, "--dry-run").returncode, "a dry run")
        early.produce("debits", "early", partition=0)
        need(early.flush(60) == 0, "inconclusive: no record")
        await_refusal(p, "early")
        early.abort_transaction(60)

        write(p.east, "orders", named("o", 0, 10))
        commit(p.east, "leaves", "orders", 3)
        producers = [
            begin(p, "by-group", ["debits"], "leaves"),
            begin(p, "by-topic", ["debits", "credits"], "stays"),
            begin(p, "whole", ["debits"], "stays"),
        ]
        leaving = begin(p, "leaving", [], "leaves", "credits")
        p.command("link alter", p.east, "--topics", "orders|debits", "--groups", "stays", "--drop-in-use")
        await_ready(p.west, "main")
        try:
            leaving.produce("credits", "whole", partition=0)
            leaving.commit_transaction(60)
        except KafkaException as error:
            raise Short(f"a transaction that left the link whole is refused: {error}") from None

        local = begin(p, "local", [], "stays", "credits")
        await_refusal(p, "by-group, by-topic")
        until(
            lambda: not attempt("switchover", "--bootstrap-server", p.west, "--abort-open-transactions").returncode,
            "the switchover",
        )
        await_ready(p.east, "main")
        need(stable_offset(p.east, "leaves") == 3, "the aborted offset counts")
        need(not read(p.west, "debits") and "by-topic" not in read(p.east, "credits"), "a part is visible")
        try:
            local.commit_transaction(60)
        except KafkaException as error:
            raise Short(f"the flip has ended a transaction outside the link: {error}") from None
        return f"none of the {len(producers)} is half there"


main(check, mode="async")
