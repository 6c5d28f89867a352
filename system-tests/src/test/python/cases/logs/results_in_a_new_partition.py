"""A plain pipeline writes results to a partition that was added while the standby was away. Its commit must not survive a
failover without them. CONTROL=1 adds the partition before the outage, and NEW=1 adds a topic instead.
"""

import os
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic, OffsetSpec

from lib import CONTROL, QUIET, admin, committed, main, missing, named, need, pair, read, say, until, write

N, PAD, NEW = 2000, " " + "x" * 10_000, os.environ.get("NEW")
OUT, PART = ("out2", 0) if NEW else ("out", 1)


def work(p, upto):
    """Reads, writes each result, waits for the acknowledgements, and only then commits."""
    c = Consumer(
        {
            "bootstrap.servers": p.clients,
            "group.id": "g",
            "enable.auto.commit": False,
            "auto.offset.reset": "earliest",
            **QUIET,
        }
    )
    c.subscribe(["in"])
    end = time.time() + 90
    while True:
        need(time.time() < end, "inconclusive: the pipeline did not finish")
        batch = [m for m in c.consume(500, 1) if not m.error()]
        if batch:
            write(p.clients, OUT, [m.value().decode() + PAD for m in batch], PART)
            c.commit(batch[-1], asynchronous=False)
            if batch[-1].offset() >= upto - 1:
                return c.close()


def check():
    with pair() as p:
        p.topics(**{"in": 1, "out": 1})
        a = admin(p.east)

        def add():
            list(
                (
                    a.create_topics([NewTopic(OUT, 1, p.brokers)])
                    if NEW
                    else a.create_partitions([NewPartitions("out", 2)])
                ).values()
            )[0].result(30)

        if CONTROL:
            add()
            time.sleep(3)
        write(p.clients, "in", named("i", 0, N))
        p.settle()
        p.act("kill", "west")
        if not CONTROL:
            add()
            time.sleep(1)
        work(p, N)
        p.act("slow", "east", "--to", "west", "--rate", "400KB")  # So that catching up takes most of a minute.
        p.act("start", "west")
        w = admin(p.west)

        def arrived():
            try:
                return (
                    list(w.list_offsets({TopicPartition(OUT, PART): OffsetSpec.latest()}).values())[0].result(10).offset
                    >= 700
                )
            except Exception:
                return False

        until(arrived, "a third of the results on the standby", 120)
        s = p.command("status", p.west)
        say("status:", [(x["code"], x["blocking"]) for x in s["problems"]], "promotable", s["promotable"])
        report, cuts = p.fail_over()
        say(
            "cuts",
            cuts,
            "group",
            committed(p.west, "g", "in"),
            "rewound",
            report["rewound_groups"],
            "pending",
            report["pending"],
        )
        write(p.clients, "in", ["last"])
        work(p, N + 1)
        gone = missing(read(p.clients, "in"), [v.split()[0] for v in read(p.clients, OUT, PART)])
        need(not gone, f"surviving inputs that never get a result: {gone}")
        return "every input has a result"


main(check, mode="async")
