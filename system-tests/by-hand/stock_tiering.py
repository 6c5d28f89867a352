"""Shows on stock Kafka what a tiered drill allows for. A remote fetch gives one segment, and races with uploads and deletions
are logged as errors. Run it with src/test/python/cases/run."""

import glob
import itertools
import re
import struct
import threading
from pathlib import Path

from confluent_kafka import Producer, TopicPartition

from lib import QUIET, main, need, pair, until
from logs import admin, create
from tiers import TIERED, local_starts, store
from wire import Wire, text

PARTITIONS = 4
SMALL = {**TIERED, "segment.ms": "1000", "local.retention.ms": "1000"}
# As on a busy machine, the follower hears of an upload later than its leader.
SLOW = """
rlmm.config.remote.log.metadata.consumer.fetch.min.bytes=999999
rlmm.config.remote.log.metadata.consumer.fetch.max.wait.ms=10000
replica.fetch.backoff.ms=7000
"""
RACES = (
    "partition: kept-.*previous remote log segment metadata was not found",
    "segmentLeaderEpochs can not be null or empty",
)


def trickle(p, done):
    producer, operator = Producer({"bootstrap.servers": p.east, **QUIET}), admin(p.east)
    deletions = []
    for tick in itertools.count():
        if done.wait(0.3):
            return
        for partition in range(PARTITIONS):
            producer.produce("kept", b"record", partition=partition)
        producer.produce("trimmed", b"record", partition=0)
        if tick % 30 == 0:
            deletions.append(operator.delete_records([TopicPartition("trimmed", 0, -1)]))


def fetched_from_start(p):
    body = struct.pack(">iiiibi", -1, 500, 1, 1 << 20, 0, 1) + text("kept") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    wires = [Wire(address) for address in p.east.split(",")]
    return sum(wire.answer.count(b"record") for wire in wires if wire.error(1, 4, body, 22) == 0)


def logged(p):
    logs = "".join(Path(name).read_text() for name in glob.glob(f"{p.folder}/east/*/node.log"))
    return {race: len(re.findall(race, logs)) for race in RACES}


def check():
    with pair("--tiered", "east", "--no-agent", "--mode", "async", brokers=2) as p:
        create(p, "kept", SMALL, PARTITIONS)
        create(p, "trimmed", SMALL)
        done = threading.Event()
        threading.Thread(target=trickle, args=(p, done)).start()
        try:
            until(lambda: min(local_starts(p, "east", "kept"), default=0) > 12, "several segments are freed", 180)
            first = min(glob.glob(f"{p.folder}/east/store/*/kept-0-*/*.log"))
            until(lambda: fetched_from_start(p), "a remote fetch")
            need(fetched_from_start(p) == Path(first).read_bytes().count(b"record"), "a fetch gave several segments")
            print("a remote fetch gave one segment")
            store(p, "east", delay_ms=2500)
            until(lambda: logged(p)[RACES[1]], "a deletion passes an upload", 120)
            store(p, "east")
            with Path(p.folder, "east/102/server.properties").open("a") as settings:
                settings.write(SLOW)
            for _ in range(5):
                for action in ("stop", "wipe", "start"):
                    p.act(action, "east/102")
                until(lambda: len(starts := local_starts(p, "east", "kept")) == 2 and all(starts), "it follows", 120)
                if all(logged(p).values()):
                    break
            need(all(logged(p).values()), f"inconclusive: {logged(p)}")
            return f"stock Kafka logged {logged(p)}"
        finally:
            done.set()


main(check)
