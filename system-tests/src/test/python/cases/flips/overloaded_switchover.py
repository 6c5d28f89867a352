"""A producer fills the line, so a standby that has fallen behind stays behind. Topics come and go meanwhile. A switchover must slow
the producer, say so, and lose nothing."""

import os
import threading
import time
from contextlib import suppress
from itertools import count

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, attempt, main, need, pair, until
from logs import extent

RECORD, RECORDS_A_SECOND, BACKLOG = 5_000, 100, 700


class Load:
    def __init__(self, p):
        self.p, self.ended, self.errors = p, threading.Event(), []
        self.producer = Producer(
            {"bootstrap.servers": p.clients, "enable.idempotence": True, "batch.size": 16_384, **QUIET}
        )
        self.writing = threading.Thread(target=self.write, daemon=True)
        self.writing.start()
        threading.Thread(target=self.churn, daemon=True).start()

    def send(self):
        self.producer.produce("t", os.urandom(RECORD), on_delivery=lambda error, _: self.errors.append(error))

    def write(self):
        began = time.monotonic()
        for sent in count():
            if self.ended.wait(began + sent / RECORDS_A_SECOND - time.monotonic()):
                return
            self.send()
            self.producer.poll(0)

    def churn(self):
        client = admin(self.p.east)
        for number in count():
            if self.ended.wait(0.3):
                return
            with suppress(KafkaException):
                client.create_topics([NewTopic(f"brief-{number}", 1, 1)])[f"brief-{number}"].result()
                client.delete_topics([f"brief-{number - 3}"])[f"brief-{number - 3}"].result()


def check():
    with pair("--mode", "async") as p:
        p.topics(t=1)
        p.act("slow", "east", "--to", "west", "--rate", "200KB")
        load = Load(p)
        until(lambda: -extent(p.west, "t")[1] + len(load.errors) > BACKLOG, "the standby falls behind")
        p.act("slow", "east", "--to", "west", "--rate", "550KB")

        done = attempt("switchover", "--bootstrap-server", p.west, "--timeout", "12s")
        said = done.stdout + done.stderr
        need(done.returncode == 0, f"the switchover failed: {said[-400:]}")
        need("slowing the producers" in said, f"it did not say that it slowed the producers: {said[:400]}")

        load.ended.set()
        load.writing.join()
        need(load.producer.flush(60) == 0 and not any(load.errors), "a write failed")
        need(extent(p.west, "t")[1] == len(load.errors), "the new writer has other records than were acknowledged")
        return "it slowed the producer, and lost nothing"


main(check, mode="async")
