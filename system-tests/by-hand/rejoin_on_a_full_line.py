"""Producers offer a tenth more than the line carries, and a quarter of it to one partition. The old writer's rejoin gets three
times as long as the line needs for its backlog."""

import os
import threading
import time
from contextlib import suppress
from itertools import count
from subprocess import TimeoutExpired

from confluent_kafka import Producer

from lib import QUIET, main, need, pair
from nodes import begin
from synchronous import make_synchronous

LINE, RECORD, RECORDS_A_SECOND, PARTITIONS = 3_000_000, 10_000, 330, 24


def offer(servers):
    settings = {"enable.idempotence": True, "batch.size": 65536, "queue.buffering.max.kbytes": 32768, **QUIET}
    producers = [Producer({"bootstrap.servers": servers, **settings}) for _ in range(7)]
    value, began = os.urandom(RECORD), time.monotonic()
    for sent in count():
        time.sleep(max(0, began + sent / RECORDS_A_SECOND - time.monotonic()))
        producer = producers[sent % len(producers)]
        producer.poll(0)
        with suppress(BufferError):
            producer.produce("orders", value, partition=sent % 4 and 1 + sent % (PARTITIONS - 1))


def check():
    with pair("--combined", "--mode", "sync", brokers=3, rtt_ms=60) as p:
        p.topics(orders=PARTITIONS)
        make_synchronous(p, "never")
        p.fail_over()
        p.act("start", "east")
        p.act("slow", "east", "--to", "west", "--rate", LINE)
        threading.Thread(target=offer, args=(p.west,), daemon=True).start()
        time.sleep(30)
        began = time.monotonic()
        rejoin, allowed = begin("rejoin", "--bootstrap-server", p.east), 3 * 30 * RECORD * RECORDS_A_SECOND / LINE
        with suppress(TimeoutExpired):
            rejoin.wait(allowed)
        status = rejoin.poll()
        rejoin.kill()
        need(status is not None, f"the rejoin had not ended after {allowed:.0f} s")
        need(status == 0, "the rejoin failed")
        took, behind = time.monotonic() - began, p.command("status", p.east)["loss_ms"]
        need(behind < 10_000, f"the rejoin returned after {took:.0f} s, with the standby {behind} ms behind")
        return f"the rejoin ended under load in {took:.0f} s"


main(check)
