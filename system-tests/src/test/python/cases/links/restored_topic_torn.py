"""A topic is deleted by accident while the standby lags in one of its partitions. `restore-topic` must give each transaction whole or
not at all. CONTROL=1 lets the standby catch up before the deletion."""

import os
import time
from collections import Counter

from confluent_kafka import Producer

from books import create, settle, values
from lib import CONTROL, QUIET, admin, attempt, main, need, pair, say, until


def check():
    with pair() as p:
        create(p, "pay", 2)
        p.command("link alter", p.east, "--topics", "pay")
        settle(p, "west")
        p.act("slow", "east", "--to", "west", "--rate", os.environ.get("RATE", "1MB"))
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "pay", "linger.ms": 0, **QUIET})
        producer.init_transactions(30)
        for n in range(60):
            producer.begin_transaction()
            producer.produce("pay", f"{n} debit", partition=0)
            producer.produce("pay", f"{n} credit " + "x" * 200_000, partition=1)
            producer.commit_transaction(30)
            if n == 4:
                until(lambda: len(values(p.west, "pay", 2)) == 10, "the standby shows the first transactions")
        producer = Producer({"bootstrap.servers": p.east, **QUIET})
        producer.produce("pay", "plain", partition=0)
        need(producer.flush(30) == 0, "inconclusive: the plain record")
        if CONTROL:
            settle(p, "west")
        time.sleep(1)
        live = Counter(v.split()[0] for v in values(p.west, "pay", 2))
        say(
            "before the deletion the standby shows",
            len(live),
            "transactions,",
            sum(n == 1 for n in live.values()),
            "of them torn",
        )
        east = admin(p.east)
        east.delete_topics(["pay"])["pay"].result(30)
        until(
            lambda: "pay" in attempt("link", "deleted-topics", "--bootstrap-server", p.west, "--json").stdout,
            "the kept copy",
        )
        say(p.command("link restore-topic", p.west, "--topic", "pay", "--as", "saved"))
        seen = Counter(v.split()[0] for v in values(p.west, "saved", 2))
        need(set(live) <= set(seen), "the restored topic lacks what the standby had shown")
        plain = seen.pop("plain", 0)
        torn = [n for n, parts in seen.items() if parts == 1]
        need(
            not torn,
            f"a read-committed consumer sees {len(seen)} transactions, {len(torn)} of them a debit without its credit",
        )
        return f"{len(seen)} transactions, all whole, and {plain} plain record after them"


main(check, known="a debit without its credit")
