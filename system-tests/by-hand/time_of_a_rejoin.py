"""Times a rejoin with many suffixes and open transactions, while the history's leader loses half of its time, and then `lost`.
BROKERS sets each cluster's size."""

import glob
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, until

TOPICS = [f"t{number}" for number in range(10)]
PARTITIONS = 42
TRANSACTIONS = 40
HISTORY = "__twinlog_history-0"


def await_level(p, cluster):
    def is_level():
        status = p.command("status", cluster)
        return status.get("protection") == "zero-loss" and status["promotable"]

    until(is_level, "a level standby", 200)


def open_transaction(cluster, number):
    settings = {"transactional.id": f"tx{number}", "transaction.timeout.ms": 600_000}
    producer = Producer({"bootstrap.servers": cluster, **settings, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    for part in range(4):
        producer.produce(
            TOPICS[(number + part) % len(TOPICS)],
            b"t",
            partition=(number * 7 + part) % PARTITIONS,
        )
    need(producer.flush(60) == 0, "inconclusive: a transaction cannot write")
    return producer


def write_everywhere(cluster, topic):
    producer = Producer({"bootstrap.servers": cluster, "linger.ms": 200, "acks": "all", **QUIET})
    for partition in range(PARTITIONS):
        producer.produce(topic, b"y" * 2000, partition=partition)
    return producer


def leader_of_history(p):
    """Clients cannot see that topic. Its leader is the replica that fetches it from nobody."""
    for replica in glob.glob(f"{p.folder}/west/*/data/{HISTORY}"):
        node = Path(replica).parents[1]
        lines = (node / "node.log").read_text(errors="replace").splitlines()
        if "Removed" in [line for line in lines if "ReplicaFetcherManager" in line and HISTORY in line][-1]:
            return int((node / "pid").read_text().split()[0])
    raise AssertionError("the history has no leader")


def stutter(pid, done):
    while not done.is_set():
        for sign in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, sign)
            time.sleep(0.1)


def timed(p, verb, cluster):
    began = time.monotonic()
    return p.command(verb, cluster), time.monotonic() - began


def check():
    with pair(
        "--set",
        "transaction.state.log.num.partitions=50",
        brokers=14,
        rtt_ms=60,
        heap="640m",
    ) as p:
        for topic in TOPICS:
            create_topic(admin(p.east), NewTopic(topic, PARTITIONS, 3))
        p.command("link alter", p.east, "--degrade-after", "never")
        await_level(p, p.west)
        p.command("switchover", p.west)
        await_level(p, p.east)
        with ThreadPoolExecutor(TRANSACTIONS) as pool:
            producers = list(pool.map(lambda number: open_transaction(p.west, number), range(TRANSACTIONS)))
        p.act("cut", "west", "--to", "east")
        producers += [write_everywhere(p.west, topic) for topic in TOPICS]
        time.sleep(3)
        p.act("kill", "west")
        for producer in producers:
            producer.purge()
        need(
            p.command("failover", p.east)["lossless"],
            "inconclusive: the failover was not lossless",
        )
        p.act("heal", "west")
        p.act("start", "west")
        time.sleep(8)

        done = threading.Event()
        threading.Thread(target=stutter, args=(leader_of_history(p), done)).start()
        try:
            rejoin, rejoin_s = timed(p, "rejoin", p.west)
        finally:
            done.set()
        lost, lost_s = timed(p, "lost", p.east)
        saved = len(TOPICS) * PARTITIONS + 4 * TRANSACTIONS
        need(
            lost["unacknowledged"] == saved,
            f"lost counts {lost['unacknowledged']} of {saved} records",
        )
        return f"{rejoin['phase_ms']} rejoin_s={rejoin_s:.1f} lost_s={lost_s:.1f}"


main(check)
