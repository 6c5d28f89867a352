"""Times consumers that replace dead ones, from a synchronous link's open until they read. The limit is 10 s.

The argument is `switchover` or `failover`. Sessions are the defaults, and the successors start once the command has returned.
"""

import subprocess
import sys
import time

from lib import main, need, pair, until, write
from nodes import Log, begin
from polling import Polling
from synchronous import await_zero_loss

GROUPS = {f"{protocol}-{n}": protocol for protocol in ("classic", "consumer") for n in range(3)}
DOOMED = """
from confluent_kafka import Consumer
consumer = Consumer(%r)
consumer.subscribe(["in"], on_assign=lambda _, partitions: partitions and print(flush=True))
while True:
    consumer.poll(1)
"""


def settings(group):
    return {"group.protocol": GROUPS[group], "auto.offset.reset": "earliest"}


def check():
    flip = sys.argv[1]
    with pair("--mode", "sync", brokers=3, rtt_ms=60) as p:
        p.topics(**{"in": 1})
        doomed = []
        try:
            for group in GROUPS:
                own = {"bootstrap.servers": p.clients, "group.id": group, **settings(group)}
                doomed.append(subprocess.Popen([sys.executable, "-c", DOOMED % own], stdout=subprocess.PIPE))
            for process in doomed:
                process.stdout.readline()
            p.settle()
            await_zero_loss(p)
        finally:
            for process in doomed:
                process.kill()
        if flip == "failover":
            p.act("kill", "east")
        log = Log(p, "west")
        command = begin(flip, "--bootstrap-server", p.west)
        log.wait_for("phase=WRITING")
        opened = time.monotonic()
        need(command.wait(60) == 0, f"inconclusive: the {flip} failed")
        successors = {g: Polling(p.clients, g, lambda c: c.subscribe(["in"]), **settings(g)) for g in GROUPS}
        write(p.west, "in", ["after"])
        times = {}

        def all_read():
            for group, successor in successors.items():
                if successor.seen:
                    times.setdefault(group, round(time.monotonic() - opened, 1))
            return len(times) == len(GROUPS)

        until(all_read, "the successors read")
        need(max(times.values()) <= 10, f"after a {flip} the successors read at {times}")
        return f"after a {flip} the successors read at {times}"


main(check)
