"""A transaction writes a linked topic, and commits an unlinked topic's offsets while that partition's adding is still being
replicated. It must not commit."""

import os
import signal
import threading

from confluent_kafka import KafkaException, TopicPartition

from coordinators import ONE_LOG, consumer, instance
from lib import Short, admin, main, need, pair, read, until
from nodes import nodes, pids
from pipelines import Librdkafka, Pipeline, link_some_topics

PAUSE_S = 2


def follower(p):
    """The process of a broker that is neither coordinator."""
    topics = admin(p.east).list_topics(timeout=30).topics
    leaders = {topics[log].partitions[0].leader for log in ("__transaction_state", "__consumer_offsets")}
    return next(pid for node, pid in zip(nodes(p, "east"), pids(p, "east")) if node["id"] not in leaders)


def check():
    with pair("--combined", "--no-link", *ONE_LOG, brokers=3, rtt_ms=20) as p:
        link_some_topics(p)
        pipeline = Pipeline(Librdkafka(p.east), p.east, "spanning")
        pipeline.run()
        producer, group = instance(p, "spanning"), consumer(p, "spanning").consumer_group_metadata()
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce("linked", "first", partition=0)
        producer.send_offsets_to_transaction([TopicPartition("linked", 0, 0)], group, 60)
        producer.commit_transaction(60)
        consumer(p, "spanning").committed([TopicPartition("linked", 0)], 60)
        until(lambda: read(p.east, "linked") == ["first"], "the end of the first transaction")

        paused = follower(p)
        os.kill(paused, signal.SIGSTOP)
        threading.Timer(PAUSE_S, os.kill, (paused, signal.SIGCONT)).start()
        try:
            producer.begin_transaction()
            producer.produce("linked", "spanning", partition=0)
            producer.send_offsets_to_transaction([TopicPartition("input", 0, 9)], group, 60)
            producer.commit_transaction(60)
            raise Short("a transaction that spans the link committed")
        except KafkaException as refusal:
            need(refusal.args[0].txn_requires_abort(), f"the refusal is not abortable: {refusal}")
        producer.abort_transaction(60)
        need(read(p.east, "linked") == ["first"] and pipeline.stable_offset() == 2, "a part is visible")
        return "the transaction was refused"


main(check)
