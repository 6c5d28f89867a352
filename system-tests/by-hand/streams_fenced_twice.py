"""On Kafka without the agent: threads with group.protocol=streams lose both their transaction and their membership, as at a
lossy failover. Their group's coordinator answers a moment later than the other broker. No thread should die.
Run it with src/test/python/cases/run."""

import os
import random
import signal
import threading
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from ledgers import STREAMS
from lib import JARS, Java, create_topic, main, need, say, until
from stock import cluster, java_arguments

# Short, so that a round takes seconds and not a minute.
BROKERS = {
    "group.streams.min.session.timeout.ms": 2000,
    "group.streams.session.timeout.ms": 2000,
    "group.streams.min.heartbeat.interval.ms": 500,
    "group.streams.heartbeat.interval.ms": 500,
    "group.streams.initial.rebalance.delay.ms": 0,
    "offsets.topic.num.partitions": 1,
    "transaction.state.log.num.partitions": 1,
    "transaction.abort.timed.out.transaction.cleanup.interval.ms": 200,
}
THREADS = ("group.protocol=streams", "processing.guarantee=exactly_once_v2", "producer.transaction.timeout.ms=2000")


def feed(node):
    producer = Producer(node.login())
    while True:
        producer.produce("t", b"x")
        producer.poll(0)
        time.sleep(0.02)


def check():
    with cluster(2, BROKERS) as (first, coordinator):
        for topic, broker in {"__consumer_offsets": 2, "__transaction_state": 1, "t": 1, "out": 1}.items():
            create_topic(first.admin, NewTopic(topic, 1, replica_assignment=[[broker]]))
        threading.Thread(target=feed, args=(first,), daemon=True).start()
        arguments = ("streams", first.address, "10", first.folder, *java_arguments(), *THREADS)
        threads = Java(first, "streams", "StockClients", *arguments, jars=f"{JARS}:{STREAMS}")
        until(lambda: len(threads.lines) >= 10, "each thread works", 180)
        rounds = int(os.environ.get("ROUNDS", 15))
        for _ in range(rounds):
            threads.process.send_signal(signal.SIGSTOP)
            time.sleep(3)
            coordinator.broker.send_signal(signal.SIGSTOP)
            threads.process.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0.05, 0.5))
            coordinator.broker.send_signal(signal.SIGCONT)
            time.sleep(5)
        deaths = [line.split(" ", 2)[2][:120] for line in threads.lines if line.startswith("died")]
        say(f"in {10 * rounds} dismissals:", {why: deaths.count(why) for why in deaths})
        need(not any("not subscribed" in why for why in deaths), "a thread died of 'Consumer is not subscribed'")
        return "no thread died of being told twice"


main(check, known="not subscribed", race=True)
