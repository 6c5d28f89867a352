"""The twin of JavaApplication.java on aiokafka."""

import asyncio
import threading
import time
from concurrent.futures import TimeoutError as FutureTimeoutError
from itertools import count
from typing import Any

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer  # type: ignore[import-not-found]
from aiokafka.errors import KafkaError  # type: ignore[import-not-found]
from lines import DEADLINE_S, PARTITIONS, PAUSE_S, Settings, run, say


async def note(sent: Any, number: int) -> None:
    """At its own acknowledgement, since the rest of a round may wait for a whole failover."""
    at = await sent
    say("sent", at.topic, at.partition, at.offset, number)


async def produce(name: str, settings: Settings) -> None:
    producer = AIOKafkaProducer(bootstrap_servers=settings["bootstrap.servers"].split(","), enable_idempotence=True)
    await producer.start()
    for number in count():
        sending = [await producer.send(f"{name}-events", b"%d" % number, partition=p) for p in range(PARTITIONS)]
        await asyncio.gather(*(note(sent, number) for sent in sending))
        await asyncio.sleep(PAUSE_S)


async def started(name: str, settings: Settings) -> Any:
    producer = AIOKafkaProducer(bootstrap_servers=settings["bootstrap.servers"].split(","), transactional_id=name)
    await producer.start()
    return producer


async def transfer(producer: Any, name: str, number: int) -> tuple[object, ...]:
    try:
        await producer.begin_transaction()
        for partition in range(PARTITIONS):
            await producer.send_and_wait(f"{name}-transfers", b"%d" % number, partition=partition)
    except KafkaError as failure:
        await producer.abort_transaction()
        return "aborted", number, repr(failure)
    await producer.commit_transaction()
    return "committed", number


def transact(name: str, settings: Settings) -> None:
    """The library never gives up on a dead coordinator, so a producer that is stuck is dropped with its loop."""
    numbers = count()
    while True:
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        number = None
        try:
            producer = asyncio.run_coroutine_threadsafe(started(name, settings), loop).result(DEADLINE_S)
            for number in numbers:
                say(*asyncio.run_coroutine_threadsafe(transfer(producer, name, number), loop).result(DEADLINE_S))
                time.sleep(PAUSE_S)
        except (KafkaError, FutureTimeoutError) as failure:
            say("retrying" if number is None else "unknown", number, repr(failure))
            loop.call_soon_threadsafe(loop.stop)
            time.sleep(1)


async def consume(name: str, settings: Settings) -> None:
    consumer = AIOKafkaConsumer(
        f"{name}-events",
        f"{name}-transfers",
        bootstrap_servers=settings["bootstrap.servers"].split(","),
        group_id=name,
        auto_offset_reset="earliest",
        isolation_level="read_committed",
    )
    await consumer.start()
    async for record in consumer:
        say("read", record.topic, record.partition, record.offset, record.value.decode())


if __name__ == "__main__":
    run(
        lambda name, settings: asyncio.run(produce(name, settings)),
        transact,
        lambda name, settings: asyncio.run(consume(name, settings)),
    )
