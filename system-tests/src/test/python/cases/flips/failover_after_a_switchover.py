"""The new writer of a synchronous link dies before the old one has rejoined. Whichever of its coordinators' logs have crossed,
the failover needs no flag, keeps all that it answered, and aborts what was open, offsets included.
The same goes after a switchover that aborted transactions."""

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, attempt, main, need, pair, read, say, until, write
from logs import commit, extent
from misspelling import before_west
from nodes import SPARE
from polling import Polling
from synchronous import await_zero_loss, make_synchronous

TRANSACTIONS, OFFSETS, POINTS = b"__transaction_state", b"__consumer_offsets", {b"TakePoint", b"TakeBeat"}
ROUNDS = {"neither": {TRANSACTIONS, OFFSETS}, "offsets": {TRANSACTIONS}, "transactions": {OFFSETS}, "both": POINTS}
ABORTING = {"aborts-and-offsets": {TRANSACTIONS}, "aborts-and-transactions": {OFFSETS}}
ROUNDS = {**ABORTING, **ROUNDS}


def group(servers, name):
    return Consumer({"bootstrap.servers": servers, "group.id": name, **QUIET})


def begin(p, topic, name, with_offset):
    settings = {"bootstrap.servers": p.clients, "transactional.id": name, "transaction.timeout.ms": 600_000}
    producer = Producer({**settings, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(topic, name)
    if with_offset:
        members = group(p.clients, f"{topic}-{name}").consumer_group_metadata()
        producer.send_offsets_to_transaction([TopicPartition("in", 0, 1)], members, 60)
    need(producer.flush(60) == 0, f"inconclusive: {name} cannot write")
    return producer


def must_abort(producer):
    try:
        producer.commit_transaction(60)
    except KafkaException as refusal:
        return refusal.args[0].txn_requires_abort()


def flip_and_die(p, line, topic, hidden):
    decides = TRANSACTIONS not in hidden
    undecided, decided = begin(p, topic, "undecided", True), begin(p, topic, "decided", True)
    lone = begin(p, topic, "lone", False)
    line.hidden = hidden
    aborts = topic in ABORTING
    report = p.command("switchover", p.west, *(["--abort-open-transactions"] if aborts else []))
    need(len(report["aborted_transactions"]) == 3 * aborts, f"with {topic}, the switchover reports {report}")
    write(p.west, topic, ["plain"])
    if not decides:
        need(extent(p.west, topic)[1] == 4, f"with {topic}, a marker was written before its decision had crossed")
    due, offsets = {"plain"}, {"undecided": False, "decided": decides and not aborts, "plain": OFFSETS not in hidden}
    if offsets["plain"]:
        commit(p.west, f"{topic}-plain", "in", 1)
    if decides:
        if aborts:
            need(must_abort(lone), f"with {topic}, the switchover left a transaction open")
        else:
            decided.commit_transaction(60)
            due.add("decided")
        begin(p, topic, "new", False).commit_transaction(60)
        begin(p, topic, "left", False)
        due.add("new")
    status = p.command("status", p.east)
    need(status["phase"].lower() == "rejoining", "inconclusive: the old writer has rejoined")
    need(status["promotable"], f"with {topic}, the old writer is not called promotable")
    problems = p.command("status", p.west)["problems"]
    need(all(each["code"] != "unarmed" for each in problems), f"with {topic}, the new writer says {problems}")

    p.act("kill", "west")
    line.hidden = frozenset()
    done = attempt("failover", "--bootstrap-server", p.east)
    need(done.returncode == 0, f"with {topic}, the failover exited {done.returncode}: {done.stderr[-300:]}")

    need(must_abort(undecided), f"with {topic}, an open transaction was not abortable")
    write(p.east, topic, ["end"])
    until(lambda: "end" in read(p.east, topic), f"with {topic}, the end of every transaction")
    kept = read(p.east, topic)
    need(sorted(kept) == sorted({*due, "end"}), f"with {topic}, {kept} are committed, and not {due}")
    for name, is_due in offsets.items():
        # This waits while an offset is in an open transaction.
        [stored] = group(p.east, f"{topic}-{name}").committed([TopicPartition("in", 0)], 60)
        need(not stored.error and (stored.offset == 1) == is_due, f"with {topic}, the {name} group is at {stored}")


def check():
    with pair("--set", "group.initial.rebalance.delay.ms=0") as p:
        line = before_west(p)
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        p.topics(**dict.fromkeys(("in", *ROUNDS), 1))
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

        for number, (topic, hidden) in enumerate(ROUNDS.items()):
            if number:
                p.act("start", "west")
                p.command("rejoin", p.west)
                await_zero_loss(p)
            flip_and_die(p, line, topic, hidden)
            write(p.east, "in", [topic])
            until(lambda last=topic: last in member.seen, "the member's next record")
            say("nothing was taken back with", topic)
        need((member.seen, assignments) == (["first", *ROUNDS], [1]), f"the member: {member.seen}, {assignments}")
        return "each failover was lossless"


main(check, mode="async")
