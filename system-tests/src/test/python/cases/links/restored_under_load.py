"""A synchronous link's writer is restored from a backup while producers keep writing, and comes back with a lease. It must
acknowledge nothing at offsets that it had issued before, and the failover must keep each record once, where it was promised."""

import threading
import time

from confluent_kafka import Producer

from lib import QUIET, main, need, pair, read, until
from restores import await_problem
from synchronous import await_zero_loss, make_synchronous

WIDTH = 4


class Load(threading.Thread):
    """One producer for each partition, so that one which is closed holds up no other."""

    def __init__(self, servers, partition):
        super().__init__(daemon=True)
        settings = {"enable.idempotence": True, "reconnect.backoff.max.ms": 500, "message.timeout.ms": 0}
        self.producer = Producer({"bootstrap.servers": servers, **settings, **QUIET})
        self.partition, self.offsets, self.errors, self.is_done = partition, {}, [], False
        self.start()

    def run(self):
        sent = 0
        while not self.is_done:
            self.producer.produce("pay", str(sent), partition=self.partition, on_delivery=self.note)
            sent += 1
            self.producer.poll(0)
            time.sleep(0.02)
        self.producer.flush(120)

    def note(self, error, record):
        if error:
            self.errors.append(error)
        else:
            self.offsets[record.value().decode()] = record.offset()


def await_more(loads, what):
    due = [len(load.offsets) + 100 for load in loads]
    until(lambda: all(load.errors or len(load.offsets) >= n for load, n in zip(loads, due)), what, 120)


def check():
    with pair("--mode", "sync", "--combined", rtt_ms=10) as p:
        p.topics(pay=WIDTH)
        make_synchronous(p, "never")
        loads = [Load(p.clients, partition) for partition in range(WIDTH)]
        await_more(loads, "writes before the backup")
        p.act("backup", "east")
        await_zero_loss(p)
        await_more(loads, "writes after the backup")
        p.act("restore", "east")
        p.act("start", "east")
        await_problem(p.west, "copies-differ", "pay-")
        p.command("failover", p.west, "--depose-live-writer", "--accept-loss")
        await_more(loads, "writes on the new writer")
        for load in loads:
            load.is_done = True
            load.join()
            need(not load.errors and not len(load.producer), f"writes failed: {load.errors[:1]}")
            log = read(p.west, "pay", load.partition)
            need(log == list(load.offsets), f"{len(log)} records are stored, and {len(load.offsets)} were acknowledged")
            # librdkafka gives no offset for a batch whose answer only a later one implied.
            moved = [value for at, value in enumerate(log) if load.offsets[value] not in (at, None)]
            need(not moved, f"{len(moved)} records are not at their acknowledged offsets")
        return f"all {sum(len(load.offsets) for load in loads)} records are where they were promised"


main(check)
