"""Tiered topics, and the sandbox's remote stores."""

import glob
import os
from contextlib import suppress

from confluent_kafka import Producer

from lib import QUIET, until
from logs import configure

TIERED = {"remote.storage.enable": "true", "retention.ms": "-1"}
FREED = {"local.retention.ms": "1"}


def store(p, cluster, delay_ms=0, fail_percent=0):
    p.act("store", cluster, "--delay-ms", delay_ms, "--fail-percent", fail_percent)


def contents(pattern):
    found = b""
    for name in glob.glob(pattern):
        with suppress(FileNotFoundError), open(name, "rb") as file:
            found += file.read()
    return found


def stored(p, cluster, topic):
    return contents(f"{p.folder}/{cluster}/store/*/{topic}-0-*/*.log")


def local_starts(p, cluster, topic):
    """Where each replica's first local segment begins."""
    folders = glob.glob(f"{p.folder}/{cluster}/*/data/{topic}-0")
    return [min((int(name[:20]) for name in os.listdir(each) if name.endswith(".log")), default=0) for each in folders]


def await_freed(p, cluster, topic):
    """Until no replica has a record on its own disk."""
    until(lambda: not contents(f"{p.folder}/{cluster}/*/data/{topic}-0/*.log"), f"{cluster} frees {topic}", 90)


def free(p, cluster, topic):
    configure(getattr(p, cluster), topic, FREED)
    await_freed(p, cluster, topic)


def begin(servers, name):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    return producer


def add(producer, topic, values):
    for value in values:
        producer.produce(topic, value.encode(), partition=0)
    producer.flush(30)
