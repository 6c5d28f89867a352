"""An ordinary application on librdkafka, which prints what happens to it.

The twin of JavaApplication.java, which describes the arguments and the lines.
"""

import logging
import time
from itertools import count

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer
from lines import PARTITIONS, PAUSE_S, Settings, run, say


class MetadataRequests(logging.Handler):
    """Counts from the protocol log, since the statistics forget brokers that have gone."""

    def emit(self, record: logging.LogRecord) -> None:
        if "Sent MetadataRequest" in record.getMessage():
            say("metadata", record.name)


def watched(settings: Settings, role: str) -> Settings:
    def on_error(error: KafkaError) -> None:
        if error.fatal() and error.code() != KafkaError._FENCED:
            say("failed", role, error)

    logger = logging.getLogger(role)
    logger.setLevel(logging.DEBUG)
    logger.addHandler(MetadataRequests())
    return {**settings, "debug": "protocol", "logger": logger, "error_cb": on_error}


def say_record(event: str, message: Message) -> None:
    value = message.value() or b""
    say(event, message.topic(), message.partition(), message.offset(), value.decode())


def produce(name: str, settings: Settings) -> None:
    def on_delivery(error: KafkaError | None, message: Message) -> None:
        if error is None:
            say_record("sent", message)
        else:
            say("failed", "producer", error)

    producer = Producer({**watched(settings, "producer"), "enable.idempotence": True})
    for number in count():
        for partition in range(PARTITIONS):
            producer.produce(f"{name}-events", str(number), partition=partition, on_delivery=on_delivery)
        time.sleep(PAUSE_S)
        producer.poll(0)


def transactor(name: str, settings: Settings) -> Producer:
    producer = Producer({**watched(settings, "transactor"), "transactional.id": name})
    producer.init_transactions()
    return producer


def transact(name: str, settings: Settings) -> None:
    producer = transactor(name, settings)
    for number in count():
        committing = False
        try:
            producer.begin_transaction()
            # Half is acknowledged before the rest is sent, so that a flip can fall between.
            for partition in range(PARTITIONS):
                producer.produce(f"{name}-transfers", str(number), partition=partition)
                if partition == PARTITIONS // 2:
                    producer.flush()
                    time.sleep(PAUSE_S)
            committing = True
            producer.commit_transaction()
            say("committed", number)
        except KafkaException as failure:
            error: KafkaError = failure.args[0]
            if committing and error.code() == KafkaError._FENCED:
                say("unknown", number, error)
                producer = transactor(name, settings)
                continue
            # A send says only "wrong state" once the transaction has failed.
            if not error.txn_requires_abort() and error.code() != KafkaError._STATE:
                raise
            producer.abort_transaction()
            say("aborted", number, error)
        time.sleep(PAUSE_S)


def consume(name: str, settings: Settings) -> None:
    consumer = Consumer({**watched(settings, "consumer"), "group.id": name, "auto.offset.reset": "earliest"})
    consumer.subscribe([f"{name}-events", f"{name}-transfers"])
    while True:
        message = consumer.poll(1)
        if message is not None and message.error() is None:
            say_record("read", message)


if __name__ == "__main__":
    run(produce, transact, consume)
