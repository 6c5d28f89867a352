"""The applications that a lossy failover leaves wrong try to go on behind a cut line, and the writer dies. On a synchronous
link each must come through right, with no setting, restart or flag. CONTROL=1 leaves the link asynchronous, and fails.

- A consumer with assign(), and a member that never commits, have fetched the whole log and delivered little.
- A pipeline with assign() writes results and commits.
- `latest` members have no offset, and one has a heartbeat so slow that it would read out of order if it were dismissed.
- An application commits, and would delete what it was told that it has committed.
- A second instance takes over a transactional ID, and one wakes up whose producer ID no record names any more.
- A member seeks back after the failover, which drops its leader epoch.
"""

import time
from copy import copy

from confluent_kafka import Consumer, Producer, TopicPartition

from lib import CONTROL, QUIET, main, missing, named, need, pair, read, until, write
from polling import Polling, finish, stored
from relays import Relay
from settling import Payer
from synchronous import Attempt, is_stored, make_synchronous

PATIENT = {"session.timeout.ms": 300_000}
ORDERS, KEPT, NEW = named("order", 0, 100), named("kept", 0, 800), named("new", 0, 1000)


def latest_members(p, dismissed):
    def subscribe(consumer):
        consumer.subscribe(["alerts"], on_lost=lambda *_: dismissed.append(1), on_revoke=lambda *_: dismissed.append(1))

    uncommitted = {"enable.auto.commit": False, "enable.partition.eof": True}
    members = {
        name: Polling(p.clients, name, subscribe, **uncommitted, **settings)
        for name, settings in {
            "static": {"group.instance.id": "pod-0", **PATIENT},
            "slow": {"heartbeat.interval.ms": 20_000, **PATIENT},
        }.items()
    }
    until(lambda: all(member.ended for member in members.values()), "the members' positions", 120)
    for member in members.values():
        member.hold()
    return members


def check():
    with pair("--combined", "--set", "group.initial.rebalance.delay.ms=0") as p:
        p.topics(t=1, orders=1, pipeline=1, alerts=1, queue=1, pay=1)
        if not CONTROL:
            make_synchronous(p, "never")
        write(p.east, "orders", ORDERS, **{"linger.ms": 1000})
        write(p.east, "t", KEPT)
        write(p.east, "queue", named("job", 0, 20))
        write(p.east, "alerts", ["old"])
        relay = Relay(p, "orders", "pipeline", "assign")
        relay.work(2)
        relay.reaches("committed 20")
        dismissed = []
        members = latest_members(p, dismissed)
        write(p.east, "alerts", ["while busy"])
        never = {"enable.auto.commit": False, "auto.offset.reset": "earliest", **PATIENT}
        readers = {"member": Polling(p.clients, "member", lambda c: c.subscribe(["t"]), "kept", **never)}
        purger = Consumer({"bootstrap.servers": p.clients, "group.id": "purger", **QUIET})
        purger.commit(offsets=[TopicPartition("queue", 0, 1)], asynchronous=False)
        zombie = Payer(p.east, "twice", 1, "pay").pay()
        until(lambda: readers["member"].busy and read(p.west, "pay"), "the member's first record, and the commit", 120)
        p.settle()

        p.lag()
        relay.work(3)
        unanswered = Producer({"bootstrap.servers": p.east, **QUIET})
        for value in named("behind", 0, 300):
            unanswered.produce("t", value)
        until(lambda: is_stored(p, "t", b"behind299") and is_stored(p, "pipeline", b"order20"), "writes in the logs")
        readers["assigned"] = Polling(p.clients, "assigned", lambda c: c.assign([TopicPartition("t", 0, 0)]), "kept")
        until(lambda: readers["assigned"].busy, "the first record of the consumer that assigns", 120)
        commit = Attempt(lambda: purger.commit(offsets=[TopicPartition("queue", 0, 10)], asynchronous=False))
        take_over = Attempt(lambda: Payer(p.east, "twice", 1, "pay"))
        # Not a condition, since these answers should never come.
        time.sleep(4)
        report, _ = p.fail_over()
        unanswered.purge()
        need(CONTROL or report["lossless"], f"inconclusive: {report['doubt']}")

        write(p.west, "t", NEW)
        write(p.west, "alerts", ["after"])
        wrong = {}
        if take_over.succeeded() and not zombie.is_fenced(p.west):
            wrong["take-over"] = "the instance that it fenced goes on"
        forgotten = copy(zombie)
        forgotten.producer_id += 500
        if not forgotten.is_fenced(p.west):
            wrong["forgotten"] = "an instance with an unknown producer ID goes on"
        Payer(p.west, "twice", 1, "pay").pay()
        need(zombie.is_fenced(p.west), "a take-over on the new writer fences nobody")
        if commit.succeeded() and stored(p.west, "purger", "queue") < 10:
            wrong["purger"] = "it was told of a commit that is gone, and would delete unread records"

        readers["member"].hold()
        readers["member"].consumer.seek(TopicPartition("t", 0, len(readers["member"].seen) - 1))
        readers["member"].seen.pop()
        for each in (*readers.values(), *members.values()):
            each.busy = False
        relay.work(30)
        finish(p.west, "t", [reader.seen for reader in readers.values()])
        finish(p.west, "alerts", [member.seen for member in members.values()])
        relay.reaches("committed 100")
        for name, each, due in [
            *((name, reader, KEPT + NEW) for name, reader in readers.items()),
            *((name, member, ["while busy", "after"]) for name, member in members.items()),
        ]:
            if (seen := [value for value in each.seen if value != "end"]) != due:
                wrong[name] = missing(due, seen) or f"{len(seen)} records for {len(due)}"
        if gone := missing(ORDERS, read(p.west, "pipeline")):
            wrong["pipeline"] = gone
        need(not wrong and not dismissed, f"{wrong}, and {len(dismissed)} members lost their partitions")
        return "each application is right"


main(check, mode="async" if CONTROL else None)
