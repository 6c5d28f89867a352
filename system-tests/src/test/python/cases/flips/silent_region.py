"""The writer's region falls silent under Java producers, and is failed over. All should write again within 60 s.

The standby is set to call all default ones over. Nearly all with the manual's settings come by themselves.
STOCK=1 freezes the same three leaders in one cluster without the agent, where a fourth takes over.
WATCH is for how many seconds to look.
"""

import json
import os
import time

from confluent_kafka.admin import NewTopic

from lib import Java, admin, main, need, pair, say, until
from nodes import configure, nodes
from synchronous import await_zero_loss, make_synchronous

STOCK = bool(os.environ.get("STOCK"))
WATCH = int(os.environ.get("WATCH", 60))
COUNT = 20
SETTINGS = (
    "request.timeout.ms=5000",
    "socket.connection.setup.timeout.ms=3000",
    "metadata.recovery.rebootstrap.trigger.ms=2000",
)


def count(program, word):
    return sum(line.startswith(word) for line in program.lines)


def check():
    with pair("--no-agent", brokers=4) if STOCK else pair("--combined", brokers=3) as p:
        ids = [node["id"] for node in nodes(p, "east")]
        if STOCK:
            topic = NewTopic(
                "t", 3, replica_assignment=[[leader, ids[3]] for leader in ids[:3]], config={"min.insync.replicas": "1"}
            )
            east = admin(p.east)
            east.create_topics([topic])["t"].result(30)
        else:
            for node in nodes(p, "east") + nodes(p, "west"):
                configure(node, {"silent.region.hold.ms": "5000"}, "twinlog.properties")
            # A broker reads it every 2 s, and a client that starts sooner is never called. Nothing shows that it has.
            time.sleep(6)
            p.topics(t=3)
            # Otherwise one late receipt before the silence rightly degrades the link, and the failover is refused.
            make_synchronous(p, "never")
        servers = p.east if STOCK else p.clients
        default, tuned = (
            Java(p, name, "Crossers", servers, str(COUNT), "3", *more)
            for name, more in (("default", ()), ("tuned", SETTINGS))
        )
        until(lambda: count(default, "ready") == count(tuned, "ready") == COUNT, "every producer writes", 120)
        if not STOCK:
            # Some record is always on its way, so the lag need never be 0. The standby has all that was acknowledged.
            await_zero_loss(p)
            until(lambda: f'"callable_clients": {COUNT}' in json.dumps(p.command("status", p.west)), "the sockets", 120)
        for target in [f"east/{leader}" for leader in ids[:3]] if STOCK else ["east"]:
            p.act("pause", target)
        began = time.monotonic()
        default.tell("")
        tuned.tell("")
        if not STOCK:
            p.command("failover", p.west)
        seen = None
        while time.monotonic() - began < WATCH and seen != (COUNT, COUNT):
            time.sleep(2)
            if seen != (now := (count(default, "crossed"), count(tuned, "crossed"))):
                seen = now
                say(f"after {time.monotonic() - began:.0f} s, {now[0]} default and {now[1]} tuned producers write")
        need(STOCK or seen[0] == COUNT, f"only {seen[0]} of {COUNT} default producers were called within {WATCH} s")
        # Each tries its bootstrap servers at random, so a rare one meets only silent ones for a minute.
        need(
            seen[1] >= COUNT - 2,
            f"only {seen[1]} of {COUNT} producers with the manual's settings write after {WATCH} s",
        )
        need(
            seen == (COUNT, COUNT),
            f"of {COUNT} each, {seen[0]} default and {seen[1]} tuned producers write after {WATCH} s",
        )
        return "every producer writes again"


main(check, known="tuned producers write after", race=True)
