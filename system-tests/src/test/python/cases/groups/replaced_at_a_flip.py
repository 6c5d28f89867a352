"""After a switchover, a consumer that replaces a dead one does not wait out its session, in either protocol.
A living member whose heartbeats are far apart keeps its place, although a newcomer is there first.
One that dies before two heartbeats has shown no pace. Its successor reads once its session has run out."""

import subprocess
import sys
import time

from lib import Java, admin, comes_true, main, need, pair, patiently, until, write
from logs import configure
from polling import Polling

SESSION_MS = 600_000
SLOW_MS = 200_000
CLASSIC = {"session.timeout.ms": SESSION_MS, "max.poll.interval.ms": SESSION_MS}
SETTINGS = {"classic": CLASSIC, "consumer": {}}
DOOMED = """
from confluent_kafka import Consumer
consumer = Consumer(%r)
consumer.subscribe(["in"])
while True:
    consumer.poll(1)
"""


BRIEF = "import os" + DOOMED.replace('["in"]', '["in"], on_assign=lambda *_: os._exit(0)')


def settings(protocol, client):
    return {"group.protocol": protocol, "client.id": client, "auto.offset.reset": "earliest", **SETTINGS[protocol]}


def member(p, group, client):
    """A group's name begins with its protocol."""
    return Polling(p.clients, group, lambda c: c.subscribe(["in"]), **settings(group.split("-")[0], client))


def slow_members(p):
    """Returns their groups, once each has its partition."""
    configure(p.east, "consumer-slow", {"consumer.heartbeat.interval.ms": str(SLOW_MS)}, "group")
    groups = {"classic-slow": {"heartbeat.interval.ms": SLOW_MS}, "consumer-slow": {}}
    for group, more in groups.items():
        own = [f"{key}={value}" for key, value in (settings(group.split("-")[0], "slow") | more).items()]
        Java(p, group, "Reader", p.clients, "in", f"group.id={group}", "enable.auto.commit=false", *own)
    until(lambda: all("slow" in holders(p.east, group) for group in groups), "the slow members", 120)
    return groups


def clients(servers, group):
    """The partitions of each member, by its client ID."""
    client = admin(servers)
    members = patiently(lambda: client.describe_consumer_groups([group])[group].result(30)).members
    return {each.client_id: each.assignment.topic_partitions for each in members}


def holders(servers, group):
    return [client for client, partitions in clients(servers, group).items() if partitions]


def check():
    sessions = [f"group.consumer.{name}session.timeout.ms={SESSION_MS}" for name in ("", "max.")]
    sessions.append(f"group.consumer.max.heartbeat.interval.ms={SLOW_MS}")
    with pair(*(word for setting in sessions for word in ("--set", setting))) as p:
        p.topics(**{"in": 1})
        doomed = []
        try:
            for protocol in SETTINGS:
                own = {"bootstrap.servers": p.clients, "group.id": protocol, **settings(protocol, "doomed")}
                doomed.append(subprocess.Popen([sys.executable, "-c", DOOMED % own]))
            until(lambda: all("doomed" in holders(p.east, group) for group in SETTINGS), "the first members")
            slow = slow_members(p)
            # The writer learns a classic member's pace from two heartbeats, which are 3 s apart.
            time.sleep(7)
        finally:
            for process in doomed:
                process.kill()
        p.settle()
        brief = {"bootstrap.servers": p.clients, "group.id": "classic-brief", "client.id": "brief"}
        subprocess.run([sys.executable, "-c", BRIEF % brief], timeout=120, check=True)
        p.command("switchover", p.west)
        need(holders(p.west, "classic-brief") == ["brief"], "inconclusive: the brief member did not cross")
        patient = member(p, "classic-brief", "successor")
        write(p.clients, "in", ["after"])
        for group in slow:
            member(p, group, "newcomer")
        successors = {protocol: member(p, protocol, "successor") for protocol in SETTINGS}
        end = time.monotonic() + 60
        while (waiting := [group for group, each in successors.items() if not each.seen]) and time.monotonic() < end:
            time.sleep(0.1)
        need(not waiting, f"these groups wait for their dead members: {waiting}")
        waited = 60 - (end - time.monotonic())
        # Not a condition, since they should stay. Their newcomers came before the successors.
        time.sleep(3)
        expelled = [group for group in slow if "slow" not in clients(p.west, group)]
        need(not expelled, f"living members lost their places in {expelled}")
        need(comes_true(lambda: patient.seen == ["after"], 90), "a member without a pace is never replaced")
        return f"the successors read after {waited:.1f} s"


main(check)
