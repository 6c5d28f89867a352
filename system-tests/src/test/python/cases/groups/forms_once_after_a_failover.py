"""A classic group that a lossy failover dismissed waits for as many members as it had."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from lib import admin, committed, main, need, pair, patiently, until, write
from polling import Polling
from wire import Wire, text

# A broker that stalls can let one of them form early.
GROUPS = ["first", "second", "third"]


def is_pair(servers, group):
    client = admin(servers)
    members = patiently(lambda: client.describe_consumer_groups([group])[group].result(30)).members
    return sum(bool(each.assignment.topic_partitions) for each in members) == 2


def join(wire, group):
    """The generation that a new member gets."""
    subscription = struct.pack(">hi", 0, 1) + text("in") + struct.pack(">i", -1)
    protocols = struct.pack(">i", 1) + text("range") + struct.pack(">i", len(subscription)) + subscription
    code = wire.error(
        11, 2, text(group) + struct.pack(">ii", 6000, 600_000) + text("") + text("consumer") + protocols, 4
    )
    need(code == 0, f"a join of {group} gets {code}")
    return struct.unpack_from(">i", wire.answer, 6)[0]


def forms_once(servers, group):
    early, late = Wire(servers), Wire(servers)
    early.connect()
    late.connect()
    with ThreadPoolExecutor() as pool:
        first = pool.submit(join, early, group)
        time.sleep(0.3)
        return join(late, group) == first.result()


def check():
    with pair("--combined", "--set", "group.initial.rebalance.delay.ms=3000") as p:
        p.topics(**{"in": 2})
        write(p.east, "in", ["read"])
        settings = {"auto.offset.reset": "earliest", "auto.commit.interval.ms": 100}
        for group in GROUPS * 2:
            Polling(p.east, group, lambda consumer: consumer.subscribe(["in"]), **settings)
        until(lambda: all(is_pair(p.east, group) for group in GROUPS), "two members each")
        write(p.east, "in", ["read by the pair"])
        until(lambda: all(committed(p.west, group, "in") == 2 for group in GROUPS), "their commits cross")
        p.fail_over()
        until(lambda: all(committed(p.west, group, "in") == 2 for group in GROUPS), "the coordinators")

        need(any(forms_once(p.west, group) for group in GROUPS), "each group formed with its first member alone")
        return "both members got the same generation"


main(check, mode="async")
