"""The twin of JavaApplication.java on kafka-python."""

import time
from itertools import count
from typing import Any

from kafka import KafkaConsumer, KafkaProducer  # type: ignore[import-not-found]
from kafka.errors import KafkaError, ProducerFencedError  # type: ignore[import-not-found]
from lines import PARTITIONS, PAUSE_S, Settings, run, say


def produce(name: str, settings: Settings) -> None:
    def on_delivery(number: int, at: Any) -> None:
        say("sent", at.topic, at.partition, at.offset, number)

    producer = KafkaProducer(bootstrap_servers=settings["bootstrap.servers"], enable_idempotence=True)
    for number in count():
        for partition in range(PARTITIONS):
            sending = producer.send(f"{name}-events", b"%d" % number, partition=partition)
            sending.add_callback(on_delivery, number).add_errback(say, "failed", "producer")
        time.sleep(PAUSE_S)


def transactor(name: str, settings: Settings) -> Any:
    producer = KafkaProducer(bootstrap_servers=settings["bootstrap.servers"], transactional_id=name)
    producer.init_transactions()
    return producer


def transact(name: str, settings: Settings) -> None:
    producer = transactor(name, settings)
    for number in count():
        try:
            producer.begin_transaction()
            for partition in range(PARTITIONS):
                producer.send(f"{name}-transfers", b"%d" % number, partition=partition)
                if partition == PARTITIONS // 2:
                    producer.flush()
                    time.sleep(PAUSE_S)
            producer.commit_transaction()
            say("committed", number)
        except ProducerFencedError as fenced:
            say("unknown", number, repr(fenced))
            producer.close(timeout=0)
            producer = transactor(name, settings)
        except KafkaError as failure:
            producer.abort_transaction()
            say("aborted", number, repr(failure))
        time.sleep(PAUSE_S)


def consume(name: str, settings: Settings) -> None:
    for record in KafkaConsumer(
        f"{name}-events",
        f"{name}-transfers",
        bootstrap_servers=settings["bootstrap.servers"],
        group_id=name,
        auto_offset_reset="earliest",
        isolation_level="read_committed",
    ):
        say("read", record.topic, record.partition, record.offset, record.value.decode())


if __name__ == "__main__":
    run(produce, transact, consume)
