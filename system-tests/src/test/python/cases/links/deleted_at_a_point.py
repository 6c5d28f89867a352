"""A topic is deleted by accident while producers commit to both of its partitions and to a topic that stays, and the
standby lags. Its kept copy must hold every commit that the other topic has, whole, and restore without a choice. The
writer keeps nothing, and a new topic of that name takes writes."""

import threading
from collections import Counter

from confluent_kafka import KafkaException, Producer

from books import create, settle, values
from lib import QUIET, admin, attempt, main, need, pair, until, write


def pay(p, name, done):
    producer = Producer(
        {
            "bootstrap.servers": p.east,
            "transactional.id": name,
            "linger.ms": 0,
            "transaction.timeout.ms": 30_000,
            **QUIET,
        }
    )
    producer.init_transactions(60)
    try:
        while True:
            payment = f"{name}-{len(done[name])}"
            producer.begin_transaction()
            producer.produce("pay", payment, partition=0)
            producer.produce("pay", payment, partition=1, headers={"scan": b"x" * 50_000})
            producer.produce("receipts", payment, partition=0)
            producer.commit_transaction(60)
            done[name].append(payment)
    except KafkaException:
        return


def check():
    with pair("--set", "auto.create.topics.enable=false") as p:
        create(p, "pay", 2)
        create(p, "receipts")
        p.command("link alter", p.east, "--topics", "pay|receipts")
        settle(p, "west")
        p.act("slow", "east", "--to", "west", "--rate", "1MB")
        done = {name: [] for name in ("a", "b", "c")}
        for name in done:
            threading.Thread(target=pay, args=(p, name, done), daemon=True).start()
        until(lambda: sum(map(len, done.values())) >= 60, "commits")
        east = admin(p.east)
        east.delete_topics(["pay"])["pay"].result(60)
        until(lambda: p.command("link deleted-topics", p.west)["topics"], "the kept copy")
        restored = attempt("link", "restore-topic", "--bootstrap-server", p.west, "--topic", "pay", "--as", "saved")
        need(restored.returncode == 0, f"the copy is not whole: {restored.stderr}")
        until(lambda: "saved" in admin(p.west).list_topics(timeout=30).topics, "the restored topic")
        parts = Counter(values(p.west, "saved", 2))
        committed = {*values(p.east, "receipts"), *(payment for each in done.values() for payment in each)}
        wrong = {payment: parts[payment] for payment in committed | set(parts) if parts[payment] != 2}
        need(not wrong, f"of {len(committed)} commits, these do not have both parts: {wrong}")
        need(not p.command("link deleted-topics", p.east)["topics"], "the writer keeps a copy too")
        create(p, "pay", 2)
        write(p.east, "pay", ["new"])
        return f"{len(committed)} commits, all whole"


main(check, mode="async")
