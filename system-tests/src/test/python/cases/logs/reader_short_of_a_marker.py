"""A topic leaves its link in mid-transaction, and its copy aborts that. A consumer of the standby passes the aborted
record, and pauses short of the marker. The writer commits, and the topic is linked again. The consumer must get it."""

from confluent_kafka import Consumer, Producer, TopicPartition

from lib import QUIET, main, need, pair, until, write
from linking import await_ready, create_topics, link
from logs import extent

PLACE = [TopicPartition("paid", 0, 0)]


def check():
    with pair("--no-link", "--combined") as p:
        link(p, "main", "--groups", "linked")
        create_topics(p, "stays", "paid")
        await_ready(p.west, "main")
        payer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 600_000, **QUIET}
        )
        payer.init_transactions(60)
        payer.begin_transaction()
        payer.produce("paid", "debit", partition=0)
        need(payer.flush(60) == 0, "inconclusive: the debit was not written")
        write(p.east, "paid", ["first", "second"])
        p.settle()
        p.command("link alter", p.east, "--exclude-topics", "paid", "--drop-in-use")
        reader, seen = Consumer({"bootstrap.servers": p.west, "group.id": "own", **QUIET}), []

        def has_read(value):
            message = reader.poll(0.2)
            if message is not None and message.error() is None:
                seen.append(message.value().decode())
            return value in seen

        reader.assign(PLACE)
        until(lambda: has_read("first"), "the reader passes the aborted record")
        reader.pause(PLACE)
        payer.commit_transaction(60)
        write(p.east, "paid", ["end"])
        await_ready(p.west, "main")
        p.command("link alter", p.east, "--exclude-topics", "", "--discard-differences")
        until(lambda: extent(p.west, "paid") == extent(p.east, "paid"), "a level copy", 120)
        reader.resume(PLACE)
        until(lambda: has_read("end"), "the reader reaches the end", 120)
        need("debit" in seen, f"the reader skipped the debit: {seen}")
        return "it went back for the debit"


main(check)
