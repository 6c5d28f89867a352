"""The writer dies just after an offset commit and two transactions' commits, whose markers have yet to cross, and with a third
transaction open. A rehearsal follows. The clone must have what the lossless failover then has."""

import json

from confluent_kafka import Consumer, Producer, TopicPartition

from deleting import plain_failover, send_signal
from lib import QUIET, committed, main, named, need, pair, patiently, read, twinlog, until, write
from linking import commit
from nodes import nodes
from synchronous import Attempt, await_zero_loss, make_synchronous

KEPT = {"billing": 20, "first": 30, "second": 30, "open": -1001, "debits": ["first", "second"]}
KEPT["credits"] = KEPT["debits"]


def begin(p, name):
    producer = Producer(
        {"bootstrap.servers": p.east, "transactional.id": name, "transaction.timeout.ms": 600_000, **QUIET}
    )
    producer.init_transactions(60)
    producer.begin_transaction()
    for topic in ("debits", "credits"):
        producer.produce(topic, name, partition=0)
    need(producer.flush(60) == 0, "inconclusive: the writes failed")
    group = Consumer({"bootstrap.servers": p.east, "group.id": name, **QUIET})
    producer.send_offsets_to_transaction([TopicPartition("pay", 0, 30)], group.consumer_group_metadata(), 60)
    group.close()
    return producer


def state(cluster):
    offsets = {group: committed(cluster, group, "pay") for group in ("billing", "first", "second", "open")}
    return offsets | {topic: read(cluster, topic) for topic in ("debits", "credits")}


def check():
    with pair("--combined", rtt_ms=300) as p:
        p.topics(pay=1, debits=1, credits=1)
        write(p.east, "pay", named("p", 0, 100))
        patiently(lambda: commit(p.east, "billing", "pay", 10))
        first, second, _open = [begin(p, name) for name in ("first", "second", "open")]
        make_synchronous(p, "never")
        await_zero_loss(p)
        first.commit_transaction(60)
        plain = Attempt(lambda: commit(p.east, "billing", "pay", 20))
        second.commit_transaction(60)
        plain.join(60)
        send_signal(nodes(p, "east"))
        need(plain.succeeded(), "inconclusive: the commit failed")
        report = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))
        cloned = state(report["bootstrap_servers"])
        need(cloned == KEPT, f"the clone lacks confirmed commits, or has others: {cloned}")
        need(report["failover"]["aborted_transactions"] == 1, f"the report is wrong: {report['failover']}")
        p.command("rehearsal discard", p.west)
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        until(lambda: state(p.west) == KEPT, "the same after the failover")
        return "the clone has the last commits"


main(check)
