"""Two transactions have groups' offsets in a topic, and stay open across that topic's deletion and a switchover. The restore
must wait for them. One commits, and the restored topic must have its offset. The other aborts, and its producer commits another."""

from confluent_kafka import Consumer, Producer, TopicPartition

from deleting import kept_copies
from lib import QUIET, admin, attempt, committed, main, named, need, pair, patiently, until, write
from linking import commit
from synchronous import await_zero_loss

GROUPS = ("commits", "aborts")


def begin(p, producer, name, topic):
    group = Consumer({"bootstrap.servers": p.clients, "group.id": name, **QUIET}).consumer_group_metadata()
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition(topic, 0, 20)], group, 60)


def check():
    with pair("--combined") as p:
        p.topics(input=1, other=1)
        write(p.east, "input", named("order", 0, 50))
        await_zero_loss(p)
        producers = {}
        for name in GROUPS:
            patiently(lambda: commit(p.east, name, "input", 10))
            settings = {"transactional.id": name, "transaction.timeout.ms": 600_000}
            producers[name] = Producer({"bootstrap.servers": p.clients, **settings, **QUIET})
            producers[name].init_transactions(90)
            begin(p, producers[name], name, "input")
        east = admin(p.east)
        east.delete_topics(["input"])["input"].result(60)
        until(lambda: kept_copies(p, p.west).get("input", {}).get("groups"), "the kept copy")
        p.command("switchover", p.west)
        early = attempt("link", "restore-topic", "--bootstrap-server", p.west, "--topic", "input")
        need("has yet to end" in early.stderr, f"the restore did not wait for the transactions: {early.stdout}")
        producers["commits"].commit_transaction(60)
        producers["aborts"].abort_transaction(60)
        begin(p, producers["aborts"], "aborts", "other")
        producers["aborts"].commit_transaction(60)
        p.command("link restore-topic", p.west, "--topic", "input")
        offsets = [committed(p.west, name, "input") for name in GROUPS]
        need(offsets == [20, 10], f"one transaction committed 20 and one aborted, and their groups have {offsets}")
        return "only the committed offset came back"


main(check)
