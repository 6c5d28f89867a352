"""Consumers that a failover does not dismiss have fetched past the cut and delivered little: librdkafka with assign(), and a
librdkafka member that never commits. Neither may skip a record of the new log. Nor should a reader that starts again
from an offset that it has stored without its epoch, as a Flink source does."""

import time

from confluent_kafka import TopicPartition

from lib import main, missing, named, need, pair, read, until, write
from polling import Polling, finish


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("kept", 0, 800))
        p.settle()
        p.lag()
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
        seen = {"librdkafka": assigned.seen, "member": member.seen}
        restored = Polling(p.clients, "restored", lambda c: c.assign([TopicPartition("t", 0, 1100)])).seen
        finish(p.west, "t", [*seen.values(), restored])
        log = [value for value in read(p.west, "t") if value != "end"]
        wrong = {name: missing(log, values) for name, values in seen.items()}
        for name, values in seen.items():
            need(not (gone := missing(named("new", 0, 1000), values)), f"{name} lacks new records: {gone}")
        wrong["restored"] = missing(named("new", 0, 1000), restored)
        need(not any(wrong.values()), f"records are skipped: {wrong}")
        return "nothing skipped"


main(check, known="records are skipped", mode="async")
