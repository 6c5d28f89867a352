"""After a switchover, a consumer that replaces a dead one does not wait out its session, in either protocol."""

import subprocess
import sys
import time

from lib import admin, main, need, pair, patiently, until, write
from polling import Polling

SESSION_MS = 600_000
SETTINGS = {"classic": {"session.timeout.ms": SESSION_MS, "max.poll.interval.ms": SESSION_MS}, "consumer": {}}
DOOMED = """
from confluent_kafka import Consumer
consumer = Consumer(%r)
consumer.subscribe(["in"])
while True:
    consumer.poll(1)
"""


def settings(protocol, client):
    return {"group.protocol": protocol, "client.id": client, "auto.offset.reset": "earliest", **SETTINGS[protocol]}


def member(p, protocol, client):
    return Polling(p.clients, protocol, lambda c: c.subscribe(["in"]), **settings(protocol, client))


def holders(servers, group):
    """The member ID of each client that has a partition."""
    client = admin(servers)
    members = patiently(lambda: client.describe_consumer_groups([group])[group].result(30)).members
    return {each.client_id: each.member_id for each in members if each.assignment.topic_partitions}


def check():
    sessions = [f"group.consumer.{name}session.timeout.ms={SESSION_MS}" for name in ("", "max.")]
    with pair(*(word for setting in sessions for word in ("--set", setting))) as p:
        p.topics(**{"in": 1})
        doomed = []
        try:
            for protocol in SETTINGS:
                own = {"bootstrap.servers": p.clients, "group.id": protocol, **settings(protocol, "doomed")}
                doomed.append(subprocess.Popen([sys.executable, "-c", DOOMED % own]))
            until(lambda: all("doomed" in holders(p.east, group) for group in SETTINGS), "the first members")
        finally:
            for process in doomed:
                process.kill()
        p.settle()
        p.command("switchover", p.west)
        write(p.clients, "in", ["after"])
        successors = {protocol: member(p, protocol, "successor") for protocol in SETTINGS}
        end = time.monotonic() + 60
        while (waiting := [group for group, each in successors.items() if not each.seen]) and time.monotonic() < end:
            time.sleep(0.1)
        need(not waiting, f"these groups wait for their dead members: {waiting}")
        return f"the successors read after {60 - (end - time.monotonic()):.1f} s"


main(check)
