"""The writer deletes what a group has read while the standby is away, and dies while the standby catches up. The group's
mirrored offset lies below the gap, and must not make it jump to the end. A group that committed -1 must still have no
offset. CONTROL=1 leaves the deletion out, and RETENTION=1 lets retention.bytes delete.
"""

import os
import struct
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import CONTROL, QUIET, admin, committed, main, missing, named, need, pair, read, say, until, write
from logs import extent, trim
from wire import Wire, text

RETENTION, PAD = os.environ.get("RETENTION"), " " + "x" * 10_000


def bounds(servers):
    return extent(servers, "q")


def member(p):  # All defaults, so auto.offset.reset is latest.
    c = Consumer({"bootstrap.servers": p.clients, "group.id": "g", "enable.auto.commit": False, **QUIET})
    c.subscribe(["q"])
    return c


def work(p, upto, seen):
    c, end = member(p), time.time() + 90
    while True:
        need(time.time() < end, "inconclusive: the group did not read")
        m = c.poll(0.3)
        if m is not None and not m.error():
            seen.append(m.value().decode().split()[0])
            if m.offset() == upto - 1:
                c.commit(m, asynchronous=False)
                c.close()
                return


def commit_none(p, group):
    """librdkafka would not send it. Returns once the standby has the group."""
    wire = Wire(p.east)
    body = text(group) + struct.pack(">i", -1) + text("") + struct.pack(">qi", -1, 1) + text("q")
    need(wire.coordinate(8, 2, body + struct.pack(">iiq", 1, 0, -1) + text(""), 15) == 0, "inconclusive: no commit")
    west = admin(p.west)
    until(lambda: group in [each.group_id for each in west.list_consumer_groups().result(30).valid], "its copy")


def check():
    with pair("--set", "log.retention.check.interval.ms=1000", "--set", "log.initial.task.delay.ms=1000") as p:
        a = admin(p.east)
        a.create_topics(
            [
                NewTopic(
                    "q",
                    1,
                    p.brokers,
                    config={"retention.bytes": "15000000", "segment.bytes": "1048576"}
                    if RETENTION and not CONTROL
                    else {},
                )
            ]
        )["q"].result(30)
        c = Consumer({"bootstrap.servers": p.clients, "group.id": "g", **QUIET})
        time.sleep(1)
        c.commit(offsets=[TopicPartition("q", 0, 0)], asynchronous=False)
        c.close()

        def put(lo, hi):
            write(p.clients, "q", [f"r{i}{PAD}" for i in range(lo, hi)])

        seen = []
        put(0, 100)
        work(p, 100, seen)
        p.settle()
        until(lambda: committed(p.west, "g", "q") == 100, "the offset on the standby")
        commit_none(p, "unset")
        p.act("kill", "west")  # The standby is away for a while.
        put(100, 1000)
        work(p, 1000, seen)
        put(1000, 2200)  # The group has read up to 1000; the rest is its backlog.
        if RETENTION and not CONTROL:
            until(lambda: bounds(p.east)[0] > 100, "retention")
            time.sleep(3)
        elif not CONTROL:
            trim(p.east, "q", 1000)
        say("writer: log", bounds(p.east), "group", committed(p.east, "g", "q"))
        need(bounds(p.east)[0] <= 1000, "inconclusive: the writer itself deleted unread records")
        p.act("slow", "east", "--to", "west", "--rate", "400KB")  # So that catching up takes half a minute.
        p.act("start", "west")

        def arrived():
            try:
                return bounds(p.west)[1] >= 1200
            except Exception:
                return False

        until(arrived, "part of the backlog on the standby", 120)
        report, cuts = p.fail_over()
        say(
            "new writer: log",
            bounds(p.west),
            "group",
            committed(p.west, "g", "q"),
            "cut",
            cuts["q", 0],
            "gaps",
            report["gaps"],
            "rewound",
            report["rewound_groups"],
        )
        unset = committed(p.west, "unset", "q")
        need(unset < 0, f"a group without an offset was given {unset}")
        write(p.clients, "q", named("new", 0, 100))
        c, end = member(p), time.time() + 90
        while not c.assignment():
            need(time.time() < end, "inconclusive: no assignment")
            m = c.poll(0.3)
            if m is not None and not m.error():
                seen.append(m.value().decode().split()[0])
        for n in range(12):
            write(p.clients, "q", [f"last{n}"])
            seen += [m.value().decode().split()[0] for m in c.consume(5000, 1) if not m.error()]
        need(any(s.startswith("last") for s in seen), "inconclusive: the group reads nothing")
        log = [v.split()[0] for v in read(p.clients, "q") if not v.startswith("last")]
        gone = missing(log, seen)
        need(not gone, f"never delivered to the group, on either cluster: {gone}")
        return f"the group got all {len(log)} records"


main(check, mode="async")
