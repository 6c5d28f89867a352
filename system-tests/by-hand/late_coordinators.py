"""The new writer dies just after a switchover, and the old one's group coordinator settles only after the failover has
opened the link. In turn its shadow is stale, is renewed, and comes from a coordinator that never settled. A member must keep
its place, each commit must stand, and an open transaction's offset must go. A debugger holds the coordinators."""

import os
import subprocess
from contextlib import contextmanager, nullcontext

from confluent_kafka import Consumer, Producer, TopicPartition

from coordinators import ONE_LOG
from lib import QUIET, committed, main, need, pair, say, until, write
from logs import commit
from misspelling import before_west
from nodes import SPARE, pids
from polling import Polling
from synchronous import await_zero_loss, make_synchronous

DEBUG = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0"
ROUNDS = {"stale": {b"__consumer_offsets"}, "renewed": {b"TakePoint"}, "unsettled": {b"TakePoint"}}


@contextmanager
def held(p, cluster):
    """Its group coordinator is mirroring, and so comes by once a second."""
    attach = ["jdb", "-connect", f"com.sun.jdi.ProcessAttach:pid={pids(p, cluster)[0]}"]
    debugger = subprocess.Popen(attach, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        print("stop thread in io.twinlog.agent.groups.Keeper.step", file=debugger.stdin, flush=True)
        need(any("Breakpoint hit" in line for line in debugger.stdout), "inconclusive: the coordinator is not held")
        yield
    finally:
        debugger.kill()


def group(p, name):
    return Consumer({"bootstrap.servers": p.east, "group.id": name, **QUIET})


def flip_and_die(p, line, name):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("out", name)
    producer.send_offsets_to_transaction([TopicPartition("in", 0, 1)], group(p, "open").consumer_group_metadata(), 60)
    producer.flush(60)
    commit(p.east, name, "in", 1)
    line.hidden = ROUNDS[name]
    with held(p, "west") if name == "unsettled" else nullcontext():
        p.command("switchover", p.west)
        if name == "renewed":
            commit(p.west, name, "in", 2)
        p.act("kill", "west")
    line.hidden = frozenset()
    with held(p, "east"):
        need(p.command("failover", p.east)["lossless"], "inconclusive: the failover is lossy")
    for each, due in {"open": -1001, name: 2 if name == "renewed" else 1}.items():
        [stored] = group(p, each).committed([TopicPartition("in", 0)], 60)
        need(not stored.error and stored.offset == due, f"with a {name} shadow, group {each} is at {stored}")


def check():
    os.environ["JAVA_TOOL_OPTIONS"] = DEBUG
    with pair(*ONE_LOG) as p:
        line = before_west(p)
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        p.topics(**{"in": 1, "out": 1})
        make_synchronous(p, "never")
        write(p.east, "in", ["first"])
        assignments = []
        member = Polling(
            p.clients,
            "member",
            lambda c: c.subscribe(["in"], on_assign=lambda *_: assignments.append(1)),
            **{"auto.offset.reset": "earliest", "session.timeout.ms": 240_000},
        )
        until(lambda: member.seen, "the member's first record")
        for name in ROUNDS:
            flip_and_die(p, line, name)
            p.act("start", "west")
            p.command("rejoin", p.west)
            await_zero_loss(p)
            write(p.east, "in", [name])
            until(lambda last=name: last in member.seen, "the member's next record")
            until(lambda: committed(p.east, "member", "in") == len(member.seen), "its commit")
            need(assignments == [1], f"with a {name} shadow, the member lost its place")
            say("all stands with a shadow that is", name)
        return "the late coordinators lost nothing"


main(check)
