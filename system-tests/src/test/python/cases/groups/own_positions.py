"""Consumers that a failover does not dismiss have fetched past the cut and delivered little: librdkafka with assign(), and a
librdkafka member that never commits. Neither may skip a record of the new log. A pipeline that uses assign() must redo
the results that the failover lost."""

import time

from confluent_kafka import TopicPartition

from lib import main, missing, named, need, pair, read, until, write
from polling import Polling, finish, stored
from relays import Relay


def check():
    with pair("--combined") as p:
        p.topics(t=1, orders=1, pipeline=1)
        orders = named("order", 0, 100)
        write(p.east, "orders", orders, **{"linger.ms": 1000})
        write(p.east, "t", named("kept", 0, 800))
        relay = Relay(p, "orders", "pipeline", "assign")
        relay.work(2)
        until(lambda: stored(p.west, "pipeline", "orders") == 20, "the commit on the standby", 120)
        p.settle()
        p.lag()
        relay.work(3)
        relay.reaches("polled 50")
        write(p.east, "t", named("lost", 0, 300))

        # One fetch gives each of them the whole log.
        assigned = Polling(p.clients, "assigned", lambda c: c.assign([TopicPartition("t", 0, 0)]), "kept")
        never = {"enable.auto.commit": False, "auto.offset.reset": "earliest", "session.timeout.ms": 300000}
        member = Polling(p.clients, "member", lambda c: c.subscribe(["t"]), "kept", **never)
        until(lambda: assigned.busy and member.busy, "their first records", 120)
        p.fail_over()
        write(p.west, "t", named("new", 0, 1000))
        # Long enough for each to check its position.
        time.sleep(20)
        assigned.busy = member.busy = False
        relay.work(30)
        seen = {"librdkafka": assigned.seen, "member": member.seen}
        finish(p.west, "t", seen.values())
        relay.reaches("committed 100")
        log = [value for value in read(p.west, "t") if value != "end"]
        wrong = {name: missing(log, values) for name, values in seen.items()}
        wrong["pipeline"] = missing(orders, read(p.west, "pipeline"))
        for name, values in seen.items():
            need(not (gone := missing(named("new", 0, 1000), values)), f"{name} lacks new records: {gone}")
        sound = orders[:20] + orders[50:]
        need(not (gone := missing(sound, read(p.west, "pipeline"))), f"results from outside the loss are gone: {gone}")
        need(not any(wrong.values()), f"records are skipped: {wrong}")
        return "nothing skipped"


main(check, known="records are skipped", mode="async")
