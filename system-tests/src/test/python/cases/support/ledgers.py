"""Runs Ledger.java. STREAMS_JARS is a class path with kafka-streams and rocksdbjni; by default those in Maven's local repository."""

import collections
import glob
import os
import time
from contextlib import contextmanager

from confluent_kafka import Producer

from lib import JARS, QUIET, Java, need, pair, read, until
from polling import stored

M2 = os.path.expanduser("~/.m2/repository/org")
STREAMS = os.environ.get("STREAMS_JARS") or ":".join(
    glob.glob(f"{M2}/apache/kafka/kafka-streams/4.4.0/*.0.jar")
    + sorted(glob.glob(f"{M2}/rocksdb/rocksdbjni/*/*.jar"))[-1:]
)
ACCOUNTS = "abcd"
RUNNING = []


@contextmanager
def ledgers(*more):
    need(STREAMS, "inconclusive: no Kafka Streams jars; set STREAMS_JARS")
    with pair(*more) as p:
        try:
            yield p
        finally:
            for app in RUNNING:
                app.process.kill()


def ledger(p, name, disk, *settings):
    app = Java(
        p,
        f"{name}-{disk}-{len(RUNNING)}",
        "Ledger",
        p.clients,
        name,
        f"{p.folder}/state-{name}-{disk}",
        "consumer.session.timeout.ms=10000",
        *settings,
        jars=f"{JARS}:{STREAMS}",
    )
    RUNNING.append(app)
    return app


def stop(app):
    app.tell("close")
    app.process.wait(60)


def pay(p, each, accounts=ACCOUNTS):
    producer = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **QUIET})
    for account in accounts * each:
        producer.produce("pay", key=account, value=account, partition=0)
    need(producer.flush(60) == 0, "inconclusive: payments were not written")


def truth(servers):
    return dict(collections.Counter(read(servers, "pay")))


def balances(servers, name):
    return {account: int(count) for account, count in (line.split("=") for line in read(servers, name))}


def await_balances(servers, name):
    until(lambda: balances(servers, name) == truth(servers), f"{name} has counted every payment", 90)


def settled_balances(servers, name, seconds=70):
    """The balances once the application has committed the end of its input."""
    end = len(read(servers, "pay"))
    until(lambda: stored(servers, name, "pay") == end, f"{name} has read every payment", seconds)
    time.sleep(1)
    return balances(servers, name)
