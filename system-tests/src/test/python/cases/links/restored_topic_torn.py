"""A topic is deleted by accident while the standby lags in one of its partitions, and the line is then cut. The writer
must keep its own whole copy, with its group's offset. On the standby `restore-topic` must not pass half a transaction
for a whole one, nor hide a commit that arrived. A topic whose transactions had all crossed needs no choice.
CONTROL=1 lets the standby catch up before the deletion."""

import os
import time
from collections import Counter

from confluent_kafka import Producer

from books import create, messages, settle, values
from lib import CONTROL, QUIET, admin, attempt, committed, main, need, pair, patiently, say, until
from linking import commit


def transfer(producer, topic, n):
    producer.begin_transaction()
    producer.produce(topic, f"{n} debit", partition=0)
    producer.produce(topic, f"{n} credit " + "x" * 200_000, partition=1)
    producer.commit_transaction(60)


def restore(p, topic, *more):
    return attempt(
        "link", "restore-topic", "--bootstrap-server", p.west, "--topic", topic, "--as", "saved-" + topic, *more
    )


def restored(p, topic):
    until(lambda: "saved-" + topic in admin_topics(p), "the restored topic")
    return messages(p.west, "saved-" + topic, 2)


def admin_topics(p):
    client = admin(p.west)
    return client.list_topics(timeout=30).topics


def number(message):
    return message.value().split()[0].decode()


def check_the_writers_copy(p):
    need("pay" not in admin(p.east).list_topics(timeout=30).topics, "the deleted topic is still there")
    done = attempt("link", "restore-topic", "--bootstrap-server", p.east, "--topic", "pay", "--as", "own-pay")
    need(done.returncode == 0, f"the writer has no whole copy of what the standby lacks: {done.stderr}")
    until(lambda: "own-pay" in admin(p.east).list_topics(timeout=30).topics, "the restored topic")
    need(len(values(p.east, "own-pay", 2)) == 121, "the writer's copy lacks records")
    need(committed(p.east, "clerks", "own-pay") == 7, "the writer's copy lacks its group's offset")


def check():
    with pair() as p:
        create(p, "pay", 2)
        create(p, "calm", 2)
        p.command("link alter", p.east, "--topics", "pay|calm")
        settle(p, "west")
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "pay", "linger.ms": 0, **QUIET})
        producer.init_transactions(60)
        for n in range(5):
            transfer(producer, "calm", n)
            transfer(producer, "pay", n)
        until(lambda: len(values(p.west, "pay", 2)) == 10, "the standby shows the first transactions")
        p.act("slow", "east", "--to", "west", "--rate", os.environ.get("RATE", "1MB"))
        for n in range(5, 60):
            transfer(producer, "pay", n)
        producer = Producer({"bootstrap.servers": p.east, **QUIET})
        producer.produce("pay", "plain", partition=0)
        need(producer.flush(30) == 0, "inconclusive: the plain record")
        if CONTROL:
            until(lambda: len(values(p.west, "pay", 2)) == 121, "the standby shows all")
        time.sleep(1)
        live = Counter(v.split()[0] for v in values(p.west, "pay", 2))
        patiently(lambda: commit(p.east, "clerks", "pay", 7))
        if not CONTROL:
            p.lag()
        east = admin(p.east)
        for deleted in east.delete_topics(["pay", "calm"]).values():
            deleted.result(60)
        if not CONTROL:
            check_the_writers_copy(p)
            p.act("heal", "east")
        until(lambda: len(p.command("link deleted-topics", p.west)["topics"]) == 2, "the kept copies")

        done = restore(p, "calm")
        need(done.returncode == 0, f"a whole copy is refused: {done.stderr}")
        need(len(restored(p, "calm")) == 10, "the whole copy lacks records")

        done, named = restore(p, "pay"), []
        say(done.stdout, done.stderr)
        if done.returncode != 0:
            need(not CONTROL and "only part of some transactions" in done.stderr, f"refused: {done.stderr}")
            need("saved-pay" not in admin_topics(p), "a refused restore made the topic")
            answer = p.command("link restore-topic", p.west, "--topic", "pay", "--as", "saved-pay", "--accept-partial")
            named = answer["from"]["doubts"]["partial"]
        log = restored(p, "pay")
        seen = Counter(map(number, log))
        need(all(seen[n] >= parts for n, parts in live.items()), "the restored topic lacks what the standby had shown")
        plain = seen.pop("plain", 0)
        debits = [int(number(m)) for m in log if m.value().endswith(b"debit")]
        need(debits == list(range(60 if plain else len(debits))), f"commits that had arrived are hidden: {debits}")
        listed = {
            number(m)
            for m in log
            for row in named
            if row["partition"] == m.partition() and row["first_offset"] <= m.offset() <= row["last_offset"]
        }
        torn = {n for n, parts in seen.items() if parts == 1}
        need(torn <= listed, f"of {len(seen)} transactions, {len(torn - listed)} are half there, and nobody said so")
        whole = {n for n, parts in live.items() if parts == 2}
        need(not listed & whole, f"transactions below the recovery point are listed: {listed & whole}")
        return f"{len(seen)} transactions, {len(torn)} partial, {len(listed)} listed"


main(check, mode="async")
