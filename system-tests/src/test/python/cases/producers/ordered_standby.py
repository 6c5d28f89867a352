"""A level link keeps no recovery point. Commits of both versions are stuck between their markers, and the
standby's readers see the first half. Then the order ends, and a lossy failover must finish those commits with their offsets,
confirm them to their producers, and keep nothing of a later one. EXIT=line ends it unseen, behind a cut line. Otherwise the
link becomes asynchronous, and the copies go on from their bases. EXIT=shadow and EXIT=coordinator are as EXIT=line, with that log
of the standby offline: what may be owed stays closed until it is back."""

import os
from pathlib import Path

from confluent_kafka.admin import NewTopic

from books import lost
from coordinators import ONE_LOG
from lib import admin, committed, create_topic, expect, main, need, pair, read, until, write
from logs import configure, state
from markers import place
from nodes import nodes
from ordered import await_order, figures, is_in_order, order_without_transactions
from settling import Payer
from synchronous import await_zero_loss, high_watermark, protection

order_without_transactions()
BEHIND_A_CUT_LINE = "EXIT" in os.environ
DEBITS, CREDIT, LATER = ("debit1", "debit2"), "credit", "later"
STATE, OFFSETS = "__transaction_state", "__consumer_offsets"
OFFLINE = os.environ.get("EXIT") in ("shadow", "coordinator")
ONE_REPLICA = ("--set", "transaction.state.log.replication.factor=1", "--set", "transaction.state.log.min.isr=1")


def switch_over_and_back(p):
    for standby, writer in ((p.west, p.east), (p.east, p.west)):
        p.command("switchover", standby)
        until(lambda writer=writer: p.command("status", writer)["phase"].lower() == "following", "the rejoin")
        await_zero_loss(p)
        need(is_in_order(p, writer), "the old writer keeps a recovery point")


def begin(p, version):
    payer = Payer(p.east, f"teller{version}", version, DEBITS[version - 1])
    payer.begin()
    payer.topic = CREDIT
    payer.begin()
    payer.add_offset(LATER, 1)
    return payer


def part_the_logs(p):
    """Returns the standby's broker that has the only replica of the log which is to be offline, and none of the other."""
    without, holder = sorted(nodes(p, "west"), key=lambda node: any(Path(node["log_dir"]).glob("*.transactions-0")))
    place(p.west, STATE, without["id"])
    return (holder if os.environ["EXIT"] == "shadow" else without)["id"]


def end_the_order(p):
    if BEHIND_A_CUT_LINE:
        p.lag()
    else:
        p.command("link alter", p.east, "--mode", "async")
    write(p.east, LATER, ["plain"])
    need(protection(p, p.east) != "zero-loss", "inconclusive: the writer still waits")
    Payer(p.east, "latecomer", 2, LATER).pay()
    until(lambda: read(p.east, LATER) == ["input", "plain", "r0"], "the later commit")
    if not BEHIND_A_CUT_LINE:
        until(lambda: figures(p, p.west).get("records_at_risk"), "the later marker on the standby")
        expect(read(p.west, LATER) == ["input", "plain"], "the standby shows a commit that a failover would cut")


def check():
    with pair(*ONE_LOG, *(ONE_REPLICA if OFFLINE else ()), brokers=2) as p:
        first, second = (node["id"] for node in nodes(p, "east"))
        for topic in (*DEBITS, CREDIT, LATER):
            create_topic(admin(p.east), NewTopic(topic, 1, replica_assignment=[[first, second]]))
        await_order(p, p.west)
        write(p.east, LATER, ["input"])
        switch_over_and_back(p)

        for topic in (STATE, OFFSETS):
            place(p.east, topic, first, second)
        spare = part_the_logs(p) if OFFLINE else None
        for topic in (CREDIT, OFFSETS):
            configure(p.east, topic, {"min.insync.replicas": "2"})
        payers = [begin(p, version) for version in (1, 2)]
        p.act("stop", f"east/{second}")
        await_zero_loss(p)
        await_order(p, p.west)
        for payer in payers:
            payer.move(p.east)
            need(payer.finish(True) == 0, f"inconclusive: {payer.name} cannot commit")
        until(lambda: all(read(p.west, debit) for debit in DEBITS), "the first markers, for the standby's readers")
        need(high_watermark(p.west, CREDIT) == 2, "inconclusive: the second markers have landed")

        end_the_order(p)
        p.act("kill", "east")
        if OFFLINE:
            p.act("stop", f"west/{spare}")
        foreseen = p.command("failover", p.west, "--accept-loss", "--dry-run")
        report = p.command("failover", p.west, "--accept-loss")
        need(not report["lossless"], "inconclusive: it was lossless")
        if OFFLINE:
            need(report["pending"] == [f"{CREDIT}-0"], f"{report['pending']} stay closed")
            p.act("start", f"west/{spare}")
            until(lambda: len(read(p.west, CREDIT)) == 2, "the commits in the partition that was closed", 90)
        kept = {topic: read(p.west, topic) for topic in (*DEBITS, CREDIT)}
        expect(list(kept.values()) == [["r0"], ["r0"], ["r0", "r0"]], f"the commits are torn: {kept}")
        expect("r0" not in read(p.west, LATER), "the later commit was kept")
        for name, told in [("report", report)] + ([] if OFFLINE else [("dry run", foreseen)]):
            aborted = {each["topic"] for each in told["aborted_transactions"]}
            expect(aborted <= {LATER}, f"the {name} calls parts in {aborted} aborted")
        leader = state(p.west, STATE).leader
        coordinator = next(f"127.0.0.1:{node['ports']['DIRECT']}" for node in nodes(p, "west") if node["id"] == leader)
        for payer in payers:
            expect(committed(p.west, payer.name, LATER) == 1, f"the offset of {payer.name} is lost")
            expect(not (wrong := payer.expect(coordinator, True)), "".join(wrong))

        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        until(lambda: read(p.east, CREDIT) == ["r0", "r0"], "the commits on the old writer")
        _, gone = lost(p, "west")
        expect(gone["records"] == 1 + BEHIND_A_CUT_LINE, f"other records than the later ones are called lost: {gone}")
        return "the stuck commits are whole"


main(check)
