"""One `link alter` adds an application's topics, and the region dies while the largest is in its first copy.

Each of its old transactions wrote `debits` (small) and `credits` (large). Neither may open by itself, nor may
`orders`, which was added with them. `earlier` was added before and has joined, so it must. The loss of the rest has a bound.
While they are closed, a reader sees no half of a transaction.
"""

import os

from confluent_kafka import Producer

from books import values
from lib import QUIET, admin, main, named, need, pair, until, write
from linking import await_ready, create_topics, link
from logs import configure, named_in

N = 60


def lagging(p):
    return [each["topic"] for each in p.command("status", p.west)["lags"] if each["lag_records"] != 0]


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent")
        create_topics(p, "urgent", "earlier", "orders", "debits", "credits")
        await_ready(p.west, "main")
        write(p.east, "orders", named("o", 0, N))
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "teller", **QUIET})
        producer.init_transactions(60)
        for payment in named("o", 0, N):
            producer.begin_transaction()
            producer.produce("debits", payment, partition=0)
            producer.produce("credits", payment, partition=0, headers={"scan": os.urandom(500_000)})
            producer.commit_transaction(60)
        producer.begin_transaction()
        producer.produce("earlier", "e", partition=0)
        producer.commit_transaction(60)

        def add(topics, unprotected, *more):
            p.command("link alter", p.east, "--topics", topics, *more)

            def is_copied():
                status = p.command("status", p.west)
                return status["promotable"] and status["figures"].get("unprotected_topics") == unprotected

            until(lambda: topics.split("|")[-1] in admin(p.west).list_topics(timeout=30).topics, "the topics", 120)
            until(is_copied, "the small topics have caught up", 120)

        add("urgent|earlier", 0)
        until(lambda: values(p.west, "earlier") == ["e"], "the first topic is in the recovery point", 120)
        await_ready(p.west, "main")
        p.settle()
        add("urgent|earlier|orders|debits|credits", 3, "--throttle", "100KB")
        until(lambda: lagging(p) == ["credits"], "only the credits are still being copied", 120)

        loss_ms = p.command("status", p.west).get("loss_ms")
        report, _ = p.fail_over()
        closed = sorted(report["pending"])
        need(
            closed == ["credits-0", "debits-0", "orders-0"],
            f"half of each transaction is open; the closed ones are {closed}",
        )
        since = report["loss_window"].get("from_ms")
        need(loss_ms is not None and since is not None, f"the first copy hides the rest's bound: {loss_ms}, {since}")
        need(values(p.west, "earlier") == ["e"], "the topic that had joined lacks records")
        shown = [len(values(p.west, topic)) for topic in ("debits", "credits")]
        configure(p.west, "debits", {"unclean.leader.election.enable": "true"})
        write(p.west, "debits", ["after"])
        until(lambda: named_in(p, p.west, "short") == {"debits"}, "the history says that it was opened by hand")
        need(values(p.west, "debits") == named("o", 0, N) + ["after"], "the debits are not all there")
        need(shown[0] == shown[1], f"while both were closed, a reader saw these debits and credits: {shown}")
        return "the added topics stayed closed until they were opened by hand"


main(check, mode="async")
