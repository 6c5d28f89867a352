"""One librdkafka client of a drill. Its arguments are its role, then settings as key=value.

It ends with its standard input. Its lines start with ">", and any other output fails the drill.

A producer is given a topic, a partition, a base64 value and further words on each line. For each it prints the offset,
1 if it was acknowledged, and those words.

A consumer is given its topics, and how many milliseconds to stay behind. It prints "read", "end", "committed" or
"unanswered" with a topic, a partition and an offset; then a record's leader epoch and value, or a commit's microseconds.

A transactor is given a topic to read, and then a producer's lines. At each "commit" it prints "ended", the outcome
and the error.
"""

import logging
import os
import sys
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

COMMIT_S = 0.5
POLL_S = 0.2
CALL_S = 10.0
Settings = dict[str, Any]


def say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, [">", *words])) + "\n")
    sys.stdout.flush()


def on_error(error: KafkaError) -> None:
    # A transactor's are judged at the end of its transaction.
    if error.fatal() and sys.argv[1] != "transactor":
        print(error, flush=True)


def on_delivery(words: list[str], error: KafkaError | None, message: Message) -> None:
    offset = message.offset()
    say(-1 if error or offset is None else offset, int(error is None), *words)
    if error and error.code() != KafkaError._MSG_TIMED_OUT and sys.argv[1] != "transactor":
        print(error, flush=True)


def send(producer: Producer, line: str) -> None:
    topic, partition, value, *words = line.split()
    try:
        producer.produce(topic, b64decode(value), partition=int(partition), on_delivery=partial(on_delivery, words))
        producer.poll(0)
    except KafkaException:
        say(-1, 0, *words)
        if sys.argv[1] != "transactor":
            raise


def produce(settings: Settings) -> None:
    producer = Producer({**settings, "enable.idempotence": True, "linger.ms": 0})
    for line in sys.stdin:
        send(producer, line)
    producer.flush()


def insist(call: Callable[[float], object]) -> None:
    """After a timeout the only safe move is the same call again."""
    while True:
        try:
            call(CALL_S)
            return
        except KafkaException as e:
            if not e.args[0].retriable():
                raise


def end(producer: Producer, consumer: Consumer) -> tuple[str, ...]:
    try:
        consumer.consume(10_000, 0)
        positions = [one for one in consumer.position(consumer.assignment()) if one.offset >= 0]
        if positions:
            insist(partial(producer.send_offsets_to_transaction, positions, consumer.consumer_group_metadata()))
        insist(producer.commit_transaction)
        return ("COMMITTED",)
    except KafkaException as e:
        if not e.args[0].txn_requires_abort():
            raise
        insist(producer.abort_transaction)
        return "REFUSED", e.args[0].name(), *e.args[0].str().split()


def transact(settings: Settings) -> None:
    name = settings["client.id"]
    consumer = Consumer({**settings, "group.id": name, "enable.auto.commit": False})
    consumer.subscribe([sys.stdin.readline().strip()])
    producer = Producer({**settings, "transactional.id": name, "linger.ms": 0})
    try:
        insist(producer.init_transactions)
        producer.begin_transaction()
        for line in sys.stdin:
            if line.strip() == "commit":
                say("ended", *end(producer, consumer))
                producer.begin_transaction()
            else:
                send(producer, line)
    except KafkaException as e:
        with suppress(KafkaException):
            producer.flush(CALL_S)
        consumer.close()
        say("ended", "UNKNOWN", e.args[0].name())


def commit(consumer: Consumer, processed: list[TopicPartition]) -> None:
    began = time.monotonic()
    try:
        answers = consumer.commit(offsets=processed, asynchronous=False)
        stored = {(one.topic, one.partition) for one in answers if one.error is None}
    except KafkaException:
        stored = set()
    took_us = int((time.monotonic() - began) * 1e6)
    for one in processed:
        outcome = "committed" if (one.topic, one.partition) in stored else "unanswered"
        say(outcome, one.topic, one.partition, one.offset, took_us)


def consume(settings: Settings) -> None:
    topics, lag_ms = sys.stdin.readline().split()
    stop = threading.Thread(target=sys.stdin.read, daemon=True)
    stop.start()
    own = {"auto.offset.reset": "earliest", "enable.auto.commit": False, "enable.partition.eof": True}
    consumer = Consumer({**settings, **own, "group.id": settings["client.id"]})
    processed: dict[tuple[str, int], TopicPartition] = {}
    consumer.subscribe(topics.split(","), on_revoke=lambda same, partitions: processed.clear())
    commit_at = 0.0
    while stop.is_alive():
        message = consumer.poll(POLL_S)
        error = None if message is None else message.error()
        if message is not None and error is not None and error.code() == KafkaError._PARTITION_EOF:
            say("end", message.topic(), message.partition(), message.offset())
        elif message is not None and error is None:
            topic, partition, offset = message.topic() or "", message.partition() or 0, message.offset() or 0
            epoch = message.leader_epoch()
            epoch = -1 if epoch is None else epoch
            say("read", topic, partition, offset, epoch, b64encode(message.value() or b"?").decode())
            processed[topic, partition] = TopicPartition(topic, partition, offset + 1, leader_epoch=epoch)
            time.sleep(max(0.0, (message.timestamp()[1] + int(lag_ms)) / 1000 - time.time()))
        if processed and time.monotonic() >= commit_at:
            commit(consumer, list(processed.values()))
            processed.clear()
            commit_at = time.monotonic() + COMMIT_S


def end_with(parent: int) -> None:
    """A client that outlived a killed drill would create its topics in the next one's clusters."""
    while os.getppid() == parent:
        time.sleep(POLL_S)
    os._exit(1)


if __name__ == "__main__":
    threading.Thread(target=end_with, args=[os.getppid()], daemon=True).start()
    given: Settings = dict(argument.split("=", 1) for argument in sys.argv[2:])
    roles = {"producer": produce, "consumer": consume, "transactor": transact}
    # A fatal error is logged at any level, and is reported apart from that.
    logging.disable()
    roles[sys.argv[1]]({**given, "logger": logging.getLogger(), "log_level": 0, "error_cb": on_error})
