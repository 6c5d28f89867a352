"""A lossless failover finishes a commit whose markers were never sent, and aborts what was open, offsets included. Idle
producers and members go on as they were, and a producer whose transaction was aborted cannot commit the rest of it."""

import glob
import os
import signal
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, main, need, pair, read, until, write
from nodes import pids
from polling import Polling, stored
from settling import Payer
from synchronous import make_synchronous
from txns import Txns

TRANSACTIONS, SHADOW = "__transaction_state", "__twinlog.*.transactions"


def pipeline(p, name):
    """Has sent a result and its offset, and has yet to commit."""
    producer = Producer({"bootstrap.servers": p.clients, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    group = Consumer({"bootstrap.servers": p.clients, "group.id": name, **QUIET}).consumer_group_metadata()
    producer.begin_transaction()
    producer.produce("out", name)
    producer.send_offsets_to_transaction([TopicPartition("in", 0, 1)], group, 60)
    need(producer.flush(60) == 0, f"inconclusive: {name} cannot write")
    return producer


def logs(p, cluster, topic):
    return f"{p.folder}/{cluster}/**/{topic}-*/*.log"


def logged(p, cluster, topic):
    return sum(map(os.path.getsize, glob.glob(logs(p, cluster, topic), recursive=True)))


def decide_as_the_writer_dies(p, producer):
    """It dies while the decision's receipt is on its way back, and so before any marker. Returns the outcome to come."""
    until(lambda: logged(p, "west", SHADOW) == logged(p, "east", TRANSACTIONS), "all earlier records cross")
    outcome, before, writers = [], logged(p, "west", SHADOW), pids(p, "east")
    files, end = glob.glob(logs(p, "west", SHADOW), recursive=True), time.monotonic() + 60
    threading.Thread(target=lambda: outcome.append(attempted(producer.commit_transaction)), daemon=True).start()
    while sum(map(os.path.getsize, files)) == before:
        need(time.monotonic() < end, "inconclusive: the decision did not cross")
        time.sleep(0.002)
    for pid in writers:
        os.kill(pid, signal.SIGKILL)
    return outcome


def attempted(call):
    try:
        call(120)
        return "ok"
    except KafkaException as refusal:
        return "abortable" if refusal.args[0].txn_requires_abort() else str(refusal)


def check():
    with pair("--set", "group.initial.rebalance.delay.ms=0", rtt_ms=200) as p:
        p.topics(**{"in": 1, "out": 1, "wire": 1})
        make_synchronous(p, "never")
        write(p.clients, "in", ["first"])
        assignments = []
        member = Polling(
            p.clients,
            "member",
            lambda c: c.subscribe(["in"], on_assign=lambda *_: assignments.append(1)),
            **{"auto.offset.reset": "earliest", "session.timeout.ms": 120_000},
        )
        until(lambda: member.seen, "the member's first record")
        java = Txns(p)
        java.must("idle init idle", "open init open transaction.timeout.ms=600000")
        need(java.run("idle", "out", "before") == "committed", "inconclusive: the first commit")
        java.must("open begin", "open send out half")
        wire = Payer(p.east, "wire", 1, "wire")
        wire.begin()
        undecided, decided = pipeline(p, "undecided"), pipeline(p, "decided")

        outcome = decide_as_the_writer_dies(p, decided)
        dry = p.command("failover", p.west, "--dry-run")
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        until(lambda: outcome, "the commit's answer", 130)
        need(outcome == ["ok"], f"the decided commit was told {outcome}")
        need(len(report["aborted_transactions"]) == 3, f"three were open: {report['aborted_transactions']}")
        foreseen = dry["aborted_transactions"]
        need(
            sorted(map(str, foreseen)) == sorted(map(str, report["aborted_transactions"])),
            f"a dry run named {foreseen}",
        )
        need(java.run("idle", "out", "after") == "committed", "the idle producer had to abort")
        need(java.ask("open commit").startswith("TransactionAbortable"), "Java's open transaction was not abortable")
        java.must("open abort")
        need(java.run("open", "out", "again") == "committed", "Java's producer cannot go on")
        need(attempted(undecided.commit_transaction) == "abortable", "librdkafka's open transaction was not abortable")
        undecided.abort_transaction(60)
        undecided.begin_transaction()
        undecided.produce("out", "retried")
        need(attempted(undecided.commit_transaction) == "ok", "librdkafka's producer cannot go on")
        wire.move(p.west)
        wire.add("wire")
        need(wire.finish(True) != 0 and wire.finish(False) == 0, "version 1 could commit the rest, or not abort")
        wire.add("wire")
        need(wire.produce("wire", 1) == 0 and wire.finish(True) == 0, "it cannot go on under its old identity")

        until(lambda: "retried" in read(p.west, "out") and "r1" in read(p.west, "wire"), "the last markers")
        results = read(p.west, "out") + read(p.west, "wire")
        need(results == ["before", "decided", "after", "again", "retried", "r1"], f"committed: {results}")
        offsets = [stored(p.west, group, "in") for group in ("decided", "undecided")]
        need(offsets[0] == 1 and offsets[1] < 0, f"the decided and the undecided group are at {offsets}")
        write(p.clients, "in", ["second"])
        until(lambda: len(member.seen) > 1, "the member's next record")
        need((member.seen, assignments) == (["first", "second"], [1]), f"the member: {member.seen}, {assignments}")
        return "decided ones finished, open ones aborted, and all went on"


main(check, mode="async")
