"""A level link keeps no recovery point (-Dtwinlog.ordered), and a producer commits to two topics all the time.
EXIT=power: the standby loses power after its writer has died. Its copies must stay closed, until the operator opens them.
Otherwise it is rehearsed, gets another topic, and is deleted. The clone and the copies must have only whole commits."""

import json
import os
import threading
from contextlib import suppress

from confluent_kafka import KafkaException, Producer

from lib import QUIET, main, need, pair, read, say, twinlog, until, write
from logs import configure
from restores import await_problem
from synchronous import await_zero_loss

os.environ["TWINLOG_SANDBOX_JVM_OPTION"] = "-Dtwinlog.ordered=true"
TOPICS = ("debit", "credit")


def pay(p, done):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": "teller", "linger.ms": 0, **QUIET})
    with suppress(KafkaException):
        producer.init_transactions(60)
        for number in range(1_000_000):
            producer.begin_transaction()
            for topic in TOPICS:
                producer.produce(topic, str(number), partition=0)
            producer.commit_transaction(60)
            if done.is_set():
                return


def need_whole(servers, where, least):
    debits, credits = (read(servers, topic) for topic in TOPICS)
    need(debits == credits, f"{where} has {len(debits)} debits and {len(credits)} credits")
    need(len(debits) >= least, f"{where} has {len(debits)} commits, and a reader of the standby saw {least}")
    say(where, "has", len(debits), "whole commits")


def is_in_order(p):
    status = p.command("status", p.west)
    return status["protection"] == "zero-loss" and "recovery_point_age_ms" not in status["figures"]


def lose_power(p):
    p.act("kill", "east")
    p.act("power-loss", "west")
    p.act("start", "west")
    report = p.command("failover", p.west, "--accept-loss")
    need({"debit-0", "credit-0"} <= set(report["pending"]), f"only {report['pending']} stay closed")
    await_problem(p.west, "cut-stuck", "unclean.leader.election.enable")
    for topic in TOPICS:
        configure(p.west, topic, {"unclean.leader.election.enable": "true"})
        write(p.west, topic, ["open"])


def rehearse_widen_and_delete(p):
    seen = len(read(p.west, "debit"))
    clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))["bootstrap_servers"]
    need_whole(clone, "the clone", seen)
    p.command("rehearsal discard", p.west)

    for names in (("--exclude-topics", "extra", "--drop-in-use"), ("--exclude-topics", "none")):
        p.command("link alter", p.east, *names)
        await_zero_loss(p)
    until(lambda: "topics-joined" in str(p.command("history", p.east)), "the added topic joins")
    until(lambda: is_in_order(p), "the order begins again")

    seen = len(read(p.west, "debit"))
    p.command("link delete", p.east)
    until(lambda: not p.command("link list", p.west)["links"], "the standby's end of the link")
    need_whole(p.west, "the former standby", seen)


def check():
    with pair("--combined") as p:
        p.topics(**dict.fromkeys((*TOPICS, "extra"), 1))
        until(lambda: is_in_order(p), "the order")
        done = threading.Event()
        threading.Thread(target=pay, args=(p, done), daemon=True).start()
        until(lambda: len(read(p.west, "debit")) > 5, "commits on the standby")
        (lose_power if os.environ.get("EXIT") == "power" else rehearse_widen_and_delete)(p)
        done.set()
        return "each way out of the order has kept its promise"


main(check)
