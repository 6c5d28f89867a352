"""Routine work under load degrades no synchronous link, and a line near its limit does not make the link flap.
Nor does the death of a standby's broker, for which the longest write is printed.

It goes by the default of 1 s, which a starved machine exceeds, so the suite does not run it. STEPS chooses some of the steps.
"""

import glob
import os
import re
import threading
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, main, need, pair, read, say, write
from nodes import nodes
from synchronous import await_zero_loss

PARTITIONS, TOPICS = 12, int(os.environ.get("TOPICS", 1000))
HOVERS, MOST_PERIODS = 14, 7


class Load(threading.Thread):
    """About 190 numbered records a second, without idempotence, so that a write that is refused and stored shows twice."""

    def __init__(self, servers):
        super().__init__(daemon=True)
        self.producer = Producer({"bootstrap.servers": servers, "enable.idempotence": False, **QUIET})
        self.topic, self.padding, self.sent, self.waits, self.errors = "t", 0, 0, [], []
        self.start()

    def run(self):
        while True:
            self.send(time.monotonic())
            self.producer.poll(0)
            time.sleep(0.005)

    def send(self, began):
        def answered(error, _):
            self.errors.append(error) if error else self.waits.append(time.monotonic() - began)

        value = str(self.sent) + " " * self.padding
        self.producer.produce(self.topic, value, partition=self.sent % PARTITIONS, on_delivery=answered)
        self.sent += 1


def changes(p, cluster):
    files = glob.glob(f"{p.folder}/{cluster}/*/node.log")
    return sorted(line for file in files for line in open(file) if "Link changed" in line)


def degraded_periods(p):
    """The reasons for which either cluster, as the writer, has left the state in which it holds its answers."""
    reasons = []
    for cluster in ("east", "west"):
        lines = changes(p, cluster)
        states = [re.search(r'phase=(\w+) .*protection=(\w+) .*reason="(.*)"', line).groups() for line in lines]
        reasons += [
            now[2]
            for before, now in zip(states, states[1:])
            if now[:2] == ("WRITING", "DEGRADED") and before[1] != "DEGRADED"
        ]
    return reasons


def many_topics(p, load):
    names = [f"new-{number}" for number in range(TOPICS)]
    client = admin(p.east)
    for made in client.create_topics([NewTopic(name, 1, 3) for name in names]).values():
        made.result(120)
    producer = Producer({"bootstrap.servers": p.clients, **QUIET})
    for name in names:
        producer.produce(name, "x")
    need(producer.flush(120) == 0, "the new topics took no writes")


def roll(cluster):
    def step(p, load):
        for node in nodes(p, cluster):
            p.act("stop", f"{cluster}/{node['id']}")
            time.sleep(4)
            p.act("start", f"{cluster}/{node['id']}")
            time.sleep(10)
        write(p.east, "idle", ["after"])

    return step


def switch_and_back(p, load):
    load.topic = "once"
    for cluster in (p.west, p.east):
        time.sleep(3)
        p.command("switchover", cluster)
        await_zero_loss(p)
    load.topic = "t"
    time.sleep(3)
    numbers = sorted(int(value) for index in range(PARTITIONS) for value in read(p.east, "once", index))
    need(numbers == list(range(numbers[0], numbers[-1] + 1)), "a switchover lost or doubled a write")


def hover(p, load):
    """The line is by turns too slow for 3 s, and fast for just long enough to return."""
    load.padding = 5000
    for turn in range(2 * HOVERS):
        p.act("slow", "east", "--to", "west", "--rate", "50MB" if turn % 2 else "10KB")
        time.sleep(4 if turn % 2 else 3)
    load.padding = 0
    p.act("heal", "west")


def death(fault, node, undo):
    def step(p, load):
        p.act(fault, node)
        time.sleep(15)
        say(f"{fault}: longest write {max(load.waits):.3f} s")
        p.act(undo, node)
        time.sleep(10)

    return step


DEATHS = {
    "kill": death("kill", "west/201", "start"),
    "freeze": death("pause", "west/202", "resume"),
    "power": death("power-loss", "west/203", "start"),
}
STEPS = {
    "east": roll("east"),
    "west": roll("west"),
    "switch": switch_and_back,
    **DEATHS,
    "hover": hover,
    "topics": many_topics,
}


def check():
    with pair("--mode", "sync", brokers=3, rtt_ms=60) as p:
        p.topics(t=PARTITIONS, once=PARTITIONS, idle=6)
        write(p.east, "idle", ["before"])
        load, wrong = Load(p.clients), []
        time.sleep(8)
        for name in os.environ.get("STEPS", ",".join(STEPS)).split(","):
            await_zero_loss(p)
            before = degraded_periods(p)
            load.waits.clear()
            STEPS[name](p, load)
            time.sleep(4)
            waits, periods = sorted(load.waits), degraded_periods(p)
            for reason in before:
                periods.remove(reason)
            say(f"{name}: p50 {waits[len(waits) // 2]:.3f} s, longest {waits[-1]:.3f} s, degraded by {periods}")
            if len(periods) > (MOST_PERIODS if name == "hover" else 0):
                wrong.append(f"{name} degraded the link {len(periods)} times")
        await_zero_loss(p)
        need(not wrong and not load.errors, "; ".join(wrong + [str(error) for error in load.errors[:1]]))
        return "nothing degraded the link more often than it may"


main(check)
