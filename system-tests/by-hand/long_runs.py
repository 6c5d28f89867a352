"""Three `latest` groups have run for six minutes without an offset when the writer dies. Run it with src/test/python/cases/run.

- One never commits, and its member dies with the region. Its successor must not read the whole run again.
- One never commits, and its member lives. After a restart it must not either.
- One reads a topic that was quiet until just now, and its first commit is lost. After a restart it must skip nothing.
"""

import time

from confluent_kafka import TopicPartition

from lib import Java, main, missing, named, need, pair, until, write
from polling import Polling, finish

IDLE_SECONDS = 345


def member(servers, group, topic, busy_at=None):
    settings = {"client.id": group, "enable.auto.commit": False, "enable.partition.eof": True}
    each = Polling(
        servers, group, lambda c: c.subscribe([topic]), busy_at, **settings, **{"group.protocol": "consumer"}
    )
    until(lambda: each.ended, f"the position of {group}", 120)
    return each


def successor(p, group, topic):
    settings = (f"group.id={group}", "group.protocol=consumer", "enable.auto.commit=false")
    java = Java(p, group, "Reader", p.clients, topic, *settings)
    until(lambda: "assigned" in java.lines, f"a successor in {group}", 180)
    return java.lines


def check():
    with pair("--combined") as p:
        p.topics(busy=1, quiet=1)
        dead, living = member(p.east, "dead", "busy"), member(p.clients, "living", "busy")
        unlucky = member(p.clients, "unlucky", "quiet", "kept9")
        old, kept = named("old", 0, 100), named("kept", 0, 50)
        write(p.east, "busy", old)
        until(lambda: dead.seen == living.seen == old, "the old records")
        p.settle()
        time.sleep(IDLE_SECONDS)
        for topic in ("busy", "quiet"):
            write(p.east, topic, kept)
        until(lambda: unlucky.busy, "ten records")
        p.settle()
        time.sleep(5)
        p.lag()
        unlucky.consumer.commit(offsets=[TopicPartition("quiet", 0, 10)], asynchronous=False)
        p.fail_over()
        finish(p.west, "busy", [living.seen])
        # Two heartbeats show that a member is alive.
        time.sleep(20)
        for each in (living, unlucky):
            each.hold()
            each.consumer.close()

        seen = {group: successor(p, group, "busy") for group in ("dead", "living")}
        finish(p.west, "busy", seen.values())
        seen["unlucky"] = successor(p, "unlucky", "quiet")
        finish(p.west, "quiet", [seen["unlucky"]])
        wrong = {group: "read its whole run again" for group in ("dead", "living") if "old0" in seen[group]}
        wrong |= {group: gone for group in ("dead", "unlucky") if (gone := missing(kept[10:], seen[group]))}
        need(not wrong, wrong)
        return "each was led back far enough, and no further"


main(check, mode="async")
