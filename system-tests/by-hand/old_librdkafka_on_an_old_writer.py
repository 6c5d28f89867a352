"""librdkafka before 2.1 checks no position, so only an offset that is out of range tells it of a truncation. It reads an
old writer through a long rejoin, and must get the records that take the lost ones' offsets.
OLD_PYTHON is an interpreter with such a confluent_kafka, as from conda-forge's python-confluent-kafka=1.9.2."""

import os
import subprocess
import threading
import time

from files import batches
from lib import Java, comes_true, main, missing, named, need, pair, until, write
from nodes import nodes
from synchronous import await_zero_loss

READER = """
import sys
from confluent_kafka import Consumer, TopicPartition, libversion
assert libversion()[1] < 0x02010000
reader = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "old", "enable.auto.commit": False, "log_level": 0})
reader.assign([TopicPartition("pay", 0, 0)])
while True:
    message = reader.poll(0.2)
    if message is not None and message.error() is None:
        print(message.value().decode(), flush=True)
"""


def start_reader(servers):
    process = subprocess.Popen([os.environ["OLD_PYTHON"], "-c", READER, servers], stdout=subprocess.PIPE, text=True)
    Java.started.append(process)
    got = []
    threading.Thread(target=lambda: [got.append(line.strip()) for line in process.stdout], daemon=True).start()
    return got


def check():
    with pair("--combined") as p:
        p.topics(pay=1, backlog=1)
        write(p.east, "pay", named("kept", 0, 20))
        got = start_reader(p.east)
        await_zero_loss(p)
        p.lag()
        write(p.east, "pay", named("lost", 0, 10))
        until(lambda: "lost9" in got, "the reader has the lost records")
        p.command("failover", p.west, "--accept-loss", "--depose-live-writer")
        write(p.west, "backlog", [os.urandom(5000).hex() for _ in range(6000)])
        p.command("link alter", p.west, "--throttle", "100000")
        p.act("heal", "east")
        time.sleep(5)
        threading.Thread(target=lambda: p.command("rejoin", p.east), daemon=True).start()
        folder = f"{nodes(p, 'east')[0]['log_dir']}/pay-0"
        until(lambda: max(batch[1] for batch in batches(folder)) == 19, "the truncation")
        time.sleep(8)
        need(not p.command("status", p.east)["promotable"], "inconclusive: the rejoin has ended")
        new = named("new", 0, 20)
        write(p.west, "pay", new, **{"linger.ms": 500})
        need(comes_true(lambda: "new19" in got, 150), "the reader gets nothing after the truncation")
        need(not missing(new, got), missing(new, got))
        return "the reader got each new record"


main(check)
