"""For cases in which a transaction coordinator misses a promotion."""

import os
import signal
import time

from confluent_kafka import Producer

from lib import QUIET, need

IDS = "ABCDEF"  # One for each partition of the transaction log.
PARTITIONS = range(3)


def begin(p, name):
    settings = {"bootstrap.servers": p.east, "transactional.id": name, "transaction.timeout.ms": 600_000}
    producer = Producer({**settings, **QUIET})
    producer.init_transactions(120)
    producer.begin_transaction()
    for partition in PARTITIONS:
        producer.produce("pay", name, partition=partition)
    need(producer.flush(60) == 0, f"inconclusive: {name} cannot write")
    return producer


def kill_at_the_seal(driver, victim):
    with open(f"{driver['dir']}/node.log") as log, open(f"{victim['dir']}/pid") as pid:
        log.seek(0, os.SEEK_END)
        while "phase=PROMOTING" not in log.read():
            time.sleep(0.001)
        os.kill(int(pid.read().split()[0]), signal.SIGKILL)
