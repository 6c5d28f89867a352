"""`lost` is incomplete exactly when the old writer no longer has all that it wrote. Three failovers:

1. A topic had grown, so the rejoin copies it again. Nothing is unknown, and version 1 transactions can be replayed.
2. The old writer had deleted records that never crossed, among them half of a transaction, which no replay may write,
   those of a topic that never crossed, and the start of a transaction that was open at the cut. The new writer deletes
   one such topic, and takes a retry in another below the first offset that is left.
3. The old writer comes back from a backup that ends below the writer's log start.
"""

import os
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewPartitions, NewTopic

from books import (
    brief,
    come_back,
    create,
    delete_records,
    fail_over,
    lost,
    precise_now,
    replay,
    send,
    settle,
    stop_mirroring,
    transact,
    values,
)
from lib import QUIET, admin, create_topic, main, named, need, pair, patiently, until, write


def check():
    with pair("--set", "log.retention.check.interval.ms=500", "--set", "log.initial.task.delay.ms=500") as p:
        wrong = []

        def expect(what, writer, records, reason):
            code, report = lost(p, writer)
            explained = code == 1 and reason in str(report["unknown"]) if reason else code == 0
            if report["records"] != records or not explained:
                wrong.append(f"{what}: lost exits {code} with {brief(report)}")

        create(p, "audit", settings={"segment.ms": "500"})
        create(p, "pay")
        for topic in ("debits", "dropped", "retried"):
            create(p, topic)
        write(p.east, "audit", named("a", 0, 10))
        settle(p, "west")
        stop_mirroring(p, "east")
        east = admin(p.east)
        east.create_partitions([NewPartitions("audit", 2)])["audit"].result(30)
        transact(p.east, "settler", ["pay"], ["settlement"])
        fail_over(p, "east")
        come_back(p, "east")
        expect("a grown topic", "west", 1, None)
        done = replay(p, "east", "west", "--all", "--transactions", "committed")
        if done != (0, {"replayed": 1}):
            wrong.append(f"a grown topic: the replay gives {done}")

        slow = Producer(
            {"bootstrap.servers": p.west, "transactional.id": "slow", "transaction.timeout.ms": 600_000, **QUIET}
        )
        slow.init_transactions(60)
        slow.begin_transaction()
        slow.produce("debits", "debit")
        need(slow.flush(60) == 0, "inconclusive: the debit was not written")
        copy = p.layout["clusters"]["east"]["brokers"][0]["dir"] + f"/data/debits-0/{0:020}.log"
        until(lambda: os.path.getsize(copy), "the debit on the standby")
        settle(p, "east")
        stop_mirroring(p, "west")
        retry = {"value": "again", "timestamp": precise_now()}
        for topic in ("dropped", "retried"):
            write(p.west, topic, named("d", 0, 5))
            delete_records(p.west, topic)
        send(p.west, "retried", [retry])
        delete_records(p.west, "debits")
        slow.produce("pay", "credit")
        slow.commit_transaction(60)
        del slow
        west = admin(p.west)
        create_topic(west, NewTopic("fresh", 1, 1))
        write(p.west, "fresh", named("f", 0, 10))
        delete_records(p.west, "fresh")
        transact(p.west, "teller", ["audit", "pay"], ["transfer"])
        transact(p.west, "settler", ["pay"], ["unharmed"])
        until(lambda: "transfer" in values(p.west, "audit"), "the commit's marker")
        write(p.west, "audit", named("a", 12, 110))
        time.sleep(1)  # The next record begins a segment.
        write(p.west, "audit", ["last"])
        delete_records(p.west, "audit", 110)
        segment = p.layout["clusters"]["west"]["brokers"][0]["dir"] + f"/data/audit-0/{10:020}.log"
        until(lambda: not os.path.exists(segment), "the segment's deletion", 30)
        p.act("stop", "west")
        p.command("failover", p.east)
        east = admin(p.east)
        send(p.east, "retried", [retry])
        patiently(lambda: east.delete_topics(["dropped"])["dropped"].result(30))
        come_back(p, "west")
        report = lost(p, "east")[1]
        expect("deleted records", "east", 4, "had deleted or compacted records that never crossed (in 4 partitions")
        expect("a deleted start", "east", 4, "before the cut of debits-0")
        if report["resent"] != 1:
            wrong.append(f"a retry below what is left: lost gives {brief(report)}")
        done = replay(p, "west", "east", "--topic", "pay", "--transactions", "committed")
        if done != (1, {"replayed": 1, "not_whole": 2}):
            wrong.append(f"half of a transaction: the replay gives {done}")

        settle(p, "west")
        p.act("backup", "east")
        write(p.east, "audit", named("b", 10, 60))
        delete_records(p.east, "audit", 30)
        settle(p, "west")
        stop_mirroring(p, "east")
        write(p.east, "audit", named("b", 60, 160))
        fail_over(p, "east")
        p.act("restore", "east")
        come_back(p, "east")
        expect("a backup", "west", 0, "lost the end of its logs")
        need(not wrong, "; ".join(wrong))
        return "each account is as complete as it says"


main(check, mode="async")
