"""Default transactional librdkafka producers must go on soon after the failover of an isolated writer. It is a race, so it can pass by luck.

CONTROL=1 kills the writer instead. With SECURED=1 the producers log in, and one may still stand.
"""

import os
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import CONTROL, QUIET, attempt, create_topic, main, named, need, pair, until
from secured import Keys

PRODUCERS = 100
SECURED = ["--secured"] if os.environ.get("SECURED") else []


def retried(call):
    while True:
        try:
            return call()
        except KafkaException as failure:
            if not failure.args[0].retriable():
                raise


def prepare(p):
    """Returns the producers' settings, and the operator's options."""
    if not SECURED:
        p.topics(results=6)
        return QUIET, ()
    keys = Keys(p)
    create_topic(keys.root["east"], NewTopic("results", 6, p.brokers))
    return keys.sandbox_login("application"), keys.operator


def check():
    with pair(*SECURED, brokers=3, rtt_ms=20) as p:
        settings, operator = prepare(p)
        committed_at, doing = {}, {}

        def transact(name):
            group = Consumer({"group.id": name, **QUIET}).consumer_group_metadata()
            while True:
                try:
                    producer = Producer(
                        {"bootstrap.servers": p.clients, "client.id": name, "transactional.id": name, **settings}
                    )
                    retried(producer.init_transactions)
                    while True:
                        try:
                            producer.begin_transaction()
                            for partition in range(6):
                                producer.produce("results", b"x", partition=partition)
                            doing[name] = "send_offsets_to_transaction"
                            retried(
                                lambda: producer.send_offsets_to_transaction([TopicPartition("results", 0, 1)], group)
                            )
                            doing[name] = "commit_transaction"
                            retried(producer.commit_transaction)
                            committed_at[name] = time.monotonic()
                        except KafkaException:
                            doing[name] = "abort_transaction"
                            retried(producer.abort_transaction)
                        time.sleep(0.1)
                except (KafkaException, SystemError):
                    time.sleep(0.1)

        for name in named("pipeline-", 0, PRODUCERS):
            threading.Thread(target=transact, args=(name,), daemon=True).start()
        until(
            lambda: (
                len(committed_at) == PRODUCERS and p.command("status", p.west, *operator)["protection"] != "degraded"
            ),
            "every producer commits",
            90,
        )
        p.act("kill" if CONTROL else "isolate", "east")
        until(
            lambda: attempt("failover", "--bootstrap-server", p.west, "--accept-loss", *operator).returncode == 0,
            "the failover",
        )
        opened = time.monotonic()
        time.sleep(40)
        stuck = [doing[name] for name, at in committed_at.items() if at < opened]
        need(
            not stuck,
            f"40 s after the failover, {len(stuck)} of {PRODUCERS} producers had committed nothing: they were in {sorted(set(stuck))}",
        )
        return f"all {PRODUCERS} producers went on"


main(check, known=r", 1 of 100 producers .* \['send_offsets_to_transaction'\]" if SECURED else None, race=True)
