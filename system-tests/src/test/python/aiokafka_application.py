"""The twin of JavaApplication.java on aiokafka."""

import asyncio
from itertools import count
from typing import Any

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer  # type: ignore[import-not-found]
from aiokafka.errors import KafkaError  # type: ignore[import-not-found]
from lines import DEADLINE_S, PARTITIONS, PAUSE_S, Settings, run, say


async def produce(name: str, settings: Settings) -> None:
    producer = AIOKafkaProducer(bootstrap_servers=settings["bootstrap.servers"].split(","), enable_idempotence=True)
    await producer.start()
    for number in count():
        sending = [await producer.send(f"{name}-events", b"%d" % number, partition=p) for p in range(PARTITIONS)]
        for at in await asyncio.gather(*sending):
            say("sent", at.topic, at.partition, at.offset, number)
        await asyncio.sleep(PAUSE_S)


async def transactor(name: str, settings: Settings) -> Any:
    while True:
        producer = AIOKafkaProducer(bootstrap_servers=settings["bootstrap.servers"].split(","), transactional_id=name)
        try:
            await asyncio.wait_for(producer.start(), DEADLINE_S)
            return producer
        except (KafkaError, asyncio.TimeoutError) as failure:
            say("retrying", repr(failure))
            await asyncio.sleep(1)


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


async def transact(name: str, settings: Settings) -> None:
    producer = await transactor(name, settings)
    for number in count():
        await asyncio.sleep(PAUSE_S)
        try:
            say(*await asyncio.wait_for(transfer(producer, name, number), DEADLINE_S))
        except (KafkaError, asyncio.TimeoutError) as failure:
            # The library cannot abort once it has tried to commit, and never gives up on a coordinator that is dead.
            say("unknown", number, repr(failure))
            producer = await transactor(name, settings)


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
        lambda name, settings: asyncio.run(transact(name, settings)),
        lambda name, settings: asyncio.run(consume(name, settings)),
    )
