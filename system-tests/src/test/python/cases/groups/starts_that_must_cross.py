"""Members with "latest" have no offset on the standby at a failover, and must go back to where they began. Some took their
positions in a switchover's pause. Two made their first commits long before, which wait behind another topic's backlog."""

import os
import subprocess
import time

from confluent_kafka import Producer, TopicPartition

from lib import QUIET, TWINLOG, attempt, main, missing, named, need, pair, read, until, write
from polling import Polling, finish

MEMBERS = 20
# Longer than the pause between two sweeps of the notes.
SWEEP = 17


def member(p, group, polls):
    settings = {"client.id": group, "group.instance.id": "one", "enable.auto.commit": False}
    settings |= {"enable.partition.eof": True, "heartbeat.interval.ms": 1000}
    return Polling(p.clients, group, lambda c: c.subscribe(["t"]), busy=not polls, **settings)


def start_across_a_switchover(p, members):
    """A member's first poll takes its assignment, and so its position."""
    order = [TWINLOG, "switchover", "--await-yes", "--bootstrap-server", p.west]
    flip = subprocess.Popen(order, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(any("Ready" in line for line in flip.stdout), "inconclusive: the switchover is not ready")
    print("yes", file=flip.stdin, flush=True)
    for each in members:
        each.busy = False
        time.sleep(0.1)
    need(flip.wait(90) == 0, "inconclusive: the switchover failed")


def commit_behind_a_backlog(p, plain, pipeline):
    producer = Producer({"bootstrap.servers": p.west, "transactional.id": "pipeline", **QUIET})
    producer.init_transactions(60)
    p.command("link alter", p.west, "--throttle", "100000")
    p.command("link pause", p.west)
    write(p.west, "bulk", [os.urandom(50_000).hex() for _ in range(400)])
    p.command("link resume", p.west)
    done = [TopicPartition("t", 0, 11)]
    plain.commit(offsets=done, asynchronous=False)
    producer.begin_transaction()
    producer.produce("bulk", "result")
    producer.send_offsets_to_transaction(done, pipeline.consumer_group_metadata(), 60)
    producer.commit_transaction(60)
    time.sleep(SWEEP)


def check():
    with pair("--combined", rtt_ms=200) as p:
        p.topics(t=1, bulk=1)
        write(p.east, "t", named("old", 0, 10))
        paused = {f"g{i}": member(p, f"g{i}", False) for i in range(MEMBERS)}
        members = paused | {group: member(p, group, True) for group in ("plain", "pipeline")}
        until(lambda: members["plain"].ended and members["pipeline"].ended, "their positions")
        p.settle()
        start_across_a_switchover(p, paused.values())
        until(lambda: all(each.ended for each in members.values()), "every member has its position")
        for each in members.values():
            each.busy = True
        for each in members.values():
            each.hold()
        kept = named("kept", 0, 50)
        write(p.west, "t", kept)
        until(lambda: attempt("check", "--bootstrap-server", p.east).returncode == 0, "east is ready")
        until(lambda: read(p.east, "t")[-1] == kept[-1], "the records on the standby")
        commit_behind_a_backlog(p, members["plain"].consumer, members["pipeline"].consumer)

        p.act("kill", "west")
        cuts = {each["topic"]: each["cut_offset"] for each in p.command("failover", p.east)["partitions"]}
        need(cuts["bulk"] < 400, "inconclusive: there was no backlog")
        # Longer than a heartbeat's interval, so that they wake to their dismissal and not to their buffers.
        time.sleep(8)
        for each in members.values():
            each.busy = False
        finish(p.east, "t", [each.seen for each in members.values()])
        wrong = {group: gone for group, each in members.items() if (gone := missing(kept, each.seen))}
        need(not wrong, wrong)
        return "no member skipped a record"


main(check, mode="async")
