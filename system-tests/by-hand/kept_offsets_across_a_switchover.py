"""A transaction has a group's offset in a topic, and stays open across that topic's deletion and a switchover. It then commits.
The restored topic must have its offset."""

from confluent_kafka import Consumer, Producer, TopicPartition

from deleting import kept_copies
from lib import QUIET, admin, committed, main, named, need, pair, patiently, until, write
from linking import commit
from synchronous import await_zero_loss


def check():
    with pair("--combined") as p:
        p.topics(input=1)
        write(p.east, "input", named("order", 0, 50))
        patiently(lambda: commit(p.east, "pipeline", "input", 10))
        await_zero_loss(p)
        group = Consumer({"bootstrap.servers": p.clients, "group.id": "pipeline", **QUIET}).consumer_group_metadata()
        settings = {"transactional.id": "pipeline", "transaction.timeout.ms": 600_000}
        producer = Producer({"bootstrap.servers": p.clients, **settings, **QUIET})
        producer.init_transactions(90)
        producer.begin_transaction()
        producer.send_offsets_to_transaction([TopicPartition("input", 0, 20)], group, 60)
        east = admin(p.east)
        east.delete_topics(["input"])["input"].result(60)
        until(lambda: kept_copies(p, p.west).get("input", {}).get("groups"), "the kept copy")
        p.command("switchover", p.west)
        producer.commit_transaction(60)
        p.command("link restore-topic", p.west, "--topic", "input")
        offset = committed(p.west, "pipeline", "input")
        need(offset == 20, f"the transaction committed 20, and the group has {offset}")
        return "the offset came back"


main(check, known="the group has 10$")
