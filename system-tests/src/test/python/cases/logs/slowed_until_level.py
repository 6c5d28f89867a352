"""A degraded link's line carries only four fifths of what is written, so its standby would fall behind for ever. The writer
must slow its producer until it can wait for the standby again."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from confluent_kafka import Producer

from lib import QUIET, main, need, pair, until
from nodes import nodes
from synchronous import make_synchronous

RECORD_BYTES = 10_000
RECORDS_A_SECOND = 250


class Load(threading.Thread):
    """Writes on a schedule, and leaves out what its small buffer has no room for."""

    def __init__(self, servers):
        super().__init__(daemon=True)
        self.errors, self.stopped = [], False
        self.producer = Producer({"bootstrap.servers": servers, "queue.buffering.max.kbytes": 1024, **QUIET})
        self.start()

    def run(self):
        due = time.monotonic()
        while not self.stopped:
            due += 1 / RECORDS_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
            self.producer.poll(0)
            with suppress(BufferError):
                self.producer.produce("t", os.urandom(RECORD_BYTES), on_delivery=self.answered)

    def answered(self, error, _):
        if error:
            self.errors.append(error)


def stage(p):
    log = Path(nodes(p, "east")[0]["dir"], "node.log").read_text()
    return log.rsplit("protection=", 1)[1].split()[0]


def check():
    with pair() as p:
        p.topics(t=1)
        make_synchronous(p, "1s")
        p.act("slow", "east", "--to", "west", "--rate", "2MB")
        p.act("pause", "west/201")
        load = Load(p.east)
        try:
            until(lambda: stage(p) == "DEGRADED", "the link degrades")
            p.act("resume", "west/201")
            until(lambda: stage(p) == "HOLDING", "the writer waits for the standby again", 180)
        finally:
            load.stopped = True
            load.join()
        need(load.producer.flush(60) == 0 and not load.errors, f"writes failed: {load.errors[:3]}")
        return "the link returned under a load that its line cannot carry"


main(check)
