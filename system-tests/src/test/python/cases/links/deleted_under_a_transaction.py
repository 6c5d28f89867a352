"""A topic is deleted under a transaction that stays open, and commits afterwards. Neither kept copy may pass its record off
as aborted without a word. The offsets logs are compacted all the time, and the restored topic must still have its offset."""

import threading

from confluent_kafka import Consumer, Producer, TopicPartition

from lib import QUIET, admin, attempt, committed, main, need, pair, patiently, read, until, write
from linking import commit
from logs import configure

EAGER = {"segment.ms": "100", "min.cleanable.dirty.ratio": "0"}


def keep_rolling(p, stop):
    consumer = Consumer({"bootstrap.servers": p.east, "group.id": "clerks", **QUIET})
    while not stop.wait(0.05):
        consumer.commit(offsets=[TopicPartition("receipts", 0, 0)])
        consumer.poll(0)


def check():
    with pair("--set", "log.cleaner.backoff.ms=50", "--set", "auto.create.topics.enable=false") as p:
        p.topics(pay=1, receipts=1)
        p.command("link alter", p.east, "--exclude-topics", "saved")
        write(p.east, "pay", ["a", "b"])
        patiently(lambda: commit(p.east, "clerks", "pay", 1))
        configure(p.east, "__consumer_offsets", EAGER)
        stop = threading.Event()
        threading.Thread(target=keep_rolling, args=(p, stop), daemon=True).start()
        payer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 600_000, **QUIET}
        )
        payer.init_transactions(60)
        payer.begin_transaction()
        for topic in ("pay", "receipts"):
            payer.produce(topic, "paid", partition=0)
        need(payer.flush(60) == 0, "inconclusive: the transaction has no records")
        p.settle()
        east = admin(p.east)
        east.delete_topics(["pay"])["pay"].result(60)

        def has_offsets(cluster):
            return [kept["groups"] for kept in p.command("link deleted-topics", cluster)["topics"]] == [1]

        until(lambda: has_offsets(p.east) and has_offsets(p.west), "both kept copies have the group's offset")
        stop.set()
        for cluster in (p.west, p.east):
            restore = ("link", "restore-topic", "--bootstrap-server", cluster, "--topic", "pay", "--as", "saved")
            for done in (attempt(*restore), attempt(*restore)):
                need(done.returncode == 1 and "offsets 2 to 2" in done.stderr, f"it is not named: {done.stderr}")
        payer.commit_transaction(60)
        until(lambda: attempt(*restore).returncode == 0, "the writer's copy learns of the commit")
        until(lambda: read(p.east, "saved") == ["a", "b", "paid"], "the commit in the restored topic")
        need(committed(p.east, "clerks", "saved") == 1, "the restored topic lacks its offset")
        return "the open transaction was named, and the offset kept"


main(check, mode="async")
