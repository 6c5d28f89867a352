"""Asks east's coordinators for answers that need not come. A group, a transactional ID and its topic share one name."""

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, need

SILENCE_S = 3
ONE_LOG = ("--set", "offsets.topic.num.partitions=1", "--set", "transaction.state.log.num.partitions=1")


def consumer(p, group):
    return Consumer({"bootstrap.servers": p.east, "group.id": group, "enable.auto.commit": False, **QUIET})


def shown(p, name, seconds):
    """The group's offset; None without an answer."""
    try:
        answer = consumer(p, name).committed([TopicPartition(name, 0)], seconds)[0]
        return None if answer.error else answer.offset
    except KafkaException:
        return None


def commit(p, name, offset):
    """Returns whether it has been acknowledged yet."""
    errors = []
    settings = {"bootstrap.servers": p.east, "group.id": name, "on_commit": lambda error, _: errors.append(error)}
    client = Consumer({**settings, **QUIET})
    client.commit(offsets=[TopicPartition(name, 0, offset)])
    return lambda: client.poll(0.1) or None in errors


def instance(p, name):
    return Producer({"bootstrap.servers": p.east, "transactional.id": name, "transaction.timeout.ms": 600_000, **QUIET})


def begin(p, name, transactional_id=None):
    producer = instance(p, transactional_id or name)
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(name, "paid")
    need(producer.flush(60) == 0, f"{name} cannot write in a transaction")
    return producer


def is_silent(call):
    try:
        call(SILENCE_S)
        return False
    except KafkaException as refusal:
        return refusal.args[0].retriable()
