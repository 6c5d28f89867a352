"""The twin of JavaApplication.java on kafka-python."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from concurrent.futures import TimeoutError as FutureTimeoutError
from functools import partial
from itertools import count
from typing import Any, TypeVar

from kafka import KafkaConsumer, KafkaProducer  # type: ignore[import-not-found]
from kafka.errors import KafkaError  # type: ignore[import-not-found]
from lines import DEADLINE_S, PARTITIONS, PAUSE_S, Settings, run, say

T = TypeVar("T")


def produce(name: str, settings: Settings) -> None:
    def on_delivery(number: int, at: Any) -> None:
        say("sent", at.topic, at.partition, at.offset, number)

    producer = KafkaProducer(bootstrap_servers=settings["bootstrap.servers"], enable_idempotence=True)
    for number in count():
        for partition in range(PARTITIONS):
            sending = producer.send(f"{name}-events", b"%d" % number, partition=partition)
            sending.add_callback(on_delivery, number).add_errback(say, "failed", "producer")
        time.sleep(PAUSE_S)


def in_time(work: Callable[[], T]) -> T:
    """The library can drop a request when its coordinator's connection fails, and its calls take no timeout."""
    return ThreadPoolExecutor(1).submit(work).result(DEADLINE_S)


def transactor(name: str, settings: Settings) -> Any:
    while True:
        try:
            producer = KafkaProducer(bootstrap_servers=settings["bootstrap.servers"], transactional_id=name)
            in_time(producer.init_transactions)
            return producer
        except (KafkaError, FutureTimeoutError) as failure:
            say("retrying", repr(failure))
            time.sleep(1)


def transfer(producer: Any, name: str, number: int) -> tuple[object, ...]:
    try:
        producer.begin_transaction()
        for partition in range(PARTITIONS):
            producer.send(f"{name}-transfers", b"%d" % number, partition=partition)
            if partition == PARTITIONS // 2:
                producer.flush()
                time.sleep(PAUSE_S)
        producer.commit_transaction()
        return "committed", number
    except KafkaError as failure:
        producer.abort_transaction()
        return "aborted", number, repr(failure)


def transact(name: str, settings: Settings) -> None:
    producer = transactor(name, settings)
    for number in count():
        try:
            say(*in_time(partial(transfer, producer, name, number)))
        except (KafkaError, FutureTimeoutError) as failure:
            say("unknown", number, repr(failure))
            producer = transactor(name, settings)
        time.sleep(PAUSE_S)


def consume(name: str, settings: Settings) -> None:
    consumer = KafkaConsumer(
        f"{name}-events",
        f"{name}-transfers",
        bootstrap_servers=settings["bootstrap.servers"],
        group_id=name,
        auto_offset_reset="earliest",
        isolation_level="read_committed",
    )
    # The consumer's iterator can return one fetch twice, with no fault at all.
    while True:
        for records in consumer.poll(1000).values():
            for record in records:
                say("read", record.topic, record.partition, record.offset, record.value.decode())


if __name__ == "__main__":
    run(produce, transact, consume)
