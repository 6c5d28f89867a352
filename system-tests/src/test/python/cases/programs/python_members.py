"""Members of aiokafka and kafka-python, each in a group of its own. Arguments: servers, client ID, groups. Prints "GROUP VALUE"."""

import asyncio
import os
import sys
import threading

from aiokafka import AIOKafkaConsumer
from aiokafka.consumer.fetcher import Fetcher
from kafka import KafkaConsumer


def outlasting_a_rebalance(fetch):
    """Mends a fault of aiokafka 0.10 that needs no link; see journal/bugs/aiokafka-stops-fetching.md."""

    async def mended(*arguments):
        try:
            return await fetch(*arguments)
        except asyncio.CancelledError:
            return False

    return mended


Fetcher._proc_fetch_request = outlasting_a_rebalance(Fetcher._proc_fetch_request)


def settings(name, reset):
    return {
        "bootstrap_servers": sys.argv[1].split(","),
        "group_id": name,
        "client_id": sys.argv[2].format(name),
        "auto_offset_reset": reset,
    }


def show(name, record):
    os.write(1, f"{name} {record.value.decode()}\n".encode())


def aiokafka(name, reset):
    async def consume():
        async with AIOKafkaConsumer("t", **settings(name, reset)) as consumer:
            async for record in consumer:
                show(name, record)

    asyncio.run(consume())


def kafka_python(name, reset):
    consumer = KafkaConsumer("t", **settings(name, reset))
    while True:
        for records in consumer.poll(200).values():
            for record in records:
                show(name, record)


for group in sys.argv[3:]:
    library, policy, _ = group.split("-")
    threading.Thread(target=globals()[library], args=(group, policy)).start()
threading.Event().wait()
