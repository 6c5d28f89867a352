"""A deposed writer takes the link back on the operator's word, and the other then rejoins with its disks whole.
The deposed one has a topic that never crossed.

CONTROL=1 has the other write more than the deposed one had."""

import time

from confluent_kafka.admin import NewTopic

from books import brief, fail_over, lost, replay, settle, stop_mirroring, transact, values
from lib import CONTROL, admin, create_topic, main, named, need, pair, until, write
from nodes import checked


def check():
    with pair() as p:
        p.topics(a=1, t=1)
        write(p.east, "a", named("base", 0, 10))
        settle(p, "west")
        stop_mirroring(p, "east")
        write(p.east, "a", named("east", 0, 30))
        create_topic(admin(p.east), NewTopic("late", 1, 1))
        write(p.east, "late", named("late", 0, 5))
        fail_over(p, "east")
        write(p.west, "a", named("west", 0, 40 if CONTROL else 20))
        transact(p.west, "payer", ["t"], named("pay", 0, 4))
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: "deposed" in checked(p.east)[1], "east is deposed")
        p.act("kill", "west")
        time.sleep(8)
        p.command("failover", p.east, "--vouch-peer-dead")
        p.act("start", "west")
        p.command("rejoin", p.west)
        report = brief(lost(p, "east")[1])
        outcome = replay(p, "west", "east", "--all", "--transactions", "committed")
        paid = values(p.east, "t")
        need(report["complete"] and len(paid) == 4, f"{len(paid)} of 4 payments are replayed: {outcome}; {report}")
        return "complete, and replayed"


main(check, mode="async")
