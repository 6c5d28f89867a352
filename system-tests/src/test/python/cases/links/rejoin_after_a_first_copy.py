"""The writer dies during the first copy of an added topic, on which a transaction is open. The rejoin must not wait for
that topic. It must stay whole on the old writer, with its group's offset, and the transaction must not hang."""

import os

from confluent_kafka import Producer

from books import come_back, send, values
from lib import QUIET, admin, committed, main, named, need, pair, patiently, until, write
from linking import await_ready, commit, create_topics, link


def teller(p):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": "teller", **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    return producer


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent", "--groups", "urgent")
        create_topics(p, "urgent", "large")
        await_ready(p.west, "main")
        send(p.east, "large", [{"value": o, "headers": {"scan": os.urandom(500_000)}} for o in named("o", 0, 60)])
        patiently(lambda: commit(p.east, "tellers", "large", 50))
        p.command("link alter", p.east, "--topics", "urgent|large", "--groups", "urgent|tellers", "--throttle", "100KB")
        unfinished = teller(p)
        unfinished.produce("large", "open", partition=0)
        need(unfinished.flush(60) == 0, "inconclusive: the transaction has no record")
        report, _ = p.fail_over()
        need(report["pending"] == ["large-0"], f"inconclusive: the first copy has ended: {report}")
        write(p.west, "urgent", ["after"])

        report = come_back(p, "east")
        need(report.get("left_behind") == ["large"] and not report["suffixes"], f"the rejoin reports {report}")
        await_ready(p.east, "main")
        need("large" not in admin(p.west).list_topics(timeout=30).topics, "the new writer has part of the topic")
        successor = teller(p)
        successor.produce("large", "paid", partition=0)
        successor.commit_transaction(60)
        until(lambda: "paid" in values(p.east, "large"), "the open transaction has ended")
        need(values(p.east, "large") == [*named("o", 0, 60), "paid"], "the topic that stayed has other records")
        need(committed(p.east, "tellers", "large") == 50, "its group lost its offset")
        return "the rest has a standby again, and the added topic is whole"


main(check, mode="async")
