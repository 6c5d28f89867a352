"""A pipeline commits each result with its offset, and then deletes that input. The standby's disk stalls while a rehearsal
is made, also after its point is chosen. The clone must have each input that it has no result for."""

import glob
import os
import re
import threading
import time
from contextlib import suppress
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import OffsetSpec

from lib import QUIET, admin, main, named, need, pair, until, write
from nodes import begin, nodes
from synchronous import await_zero_loss

INPUTS = TopicPartition("inputs", 0)


def process(servers):
    producer, client = Producer({"bootstrap.servers": servers, "transactional.id": "p", **QUIET}), admin(servers)
    group = Consumer({"group.id": "p", **QUIET}).consumer_group_metadata()
    with suppress(KafkaException):  # once the sandbox is down
        producer.init_transactions()
        for offset in range(1, 5000):
            producer.begin_transaction()
            producer.produce("results", f"<{offset}>".encode())
            producer.send_offsets_to_transaction([TopicPartition("inputs", 0, offset)], group)
            # Inside the next transaction, so that the rehearsal always has a point to wait for.
            for deleted in client.delete_records([TopicPartition("inputs", 0, offset - 1)]).values():
                deleted.result()
            producer.commit_transaction()


def stall_reads(file, meanwhile):
    """Until the inputs are cloned."""
    end = time.monotonic() + 60
    while not (found := glob.glob(file)):
        need(time.monotonic() < end, "inconclusive: no rehearsal began")
        time.sleep(0.001)
    file = Path(found[0])
    content = file.read_bytes()
    os.link(file, f"{file}.real")

    def slow_down():
        os.mkfifo(f"{file}.slow")
        os.rename(f"{file}.slow", file)

    slow_down()
    while file.is_fifo():
        with open(file, "wb") as slow:
            if any(file.parent.glob("*/inputs-0")):
                os.rename(f"{file}.real", file)
            else:
                meanwhile()
                slow_down()
            slow.write(content)
    return file.parent


def check():
    with pair("--combined") as p:
        p.topics(inputs=1, results=1)
        write(p.east, "inputs", named("", 0, 5000))
        await_zero_loss(p)
        threading.Thread(target=process, args=(p.east,), daemon=True).start()
        west = admin(p.west)

        def start():
            return west.list_offsets({INPUTS: OffsetSpec.earliest()})[INPUTS].result(30).offset

        def await_deletions():
            before = start()
            until(lambda: start() > before + 3, "deletions reach the standby", 120)

        await_deletions()
        command = begin("rehearsal", "start", "--bootstrap-server", p.west, "--port-offset", 50, "--json")
        folder = stall_reads(f"{nodes(p, 'west')[0]['log_dir']}?*/terms.json", await_deletions)
        said = command.communicate()[0]
        need(command.returncode == 0, f"inconclusive: {said}")
        first = int(re.search(r"inputs 0 (\d+)", next(folder.glob("*/log-start-offset-checkpoint")).read_text())[1])
        results = b"".join(log.read_bytes() for log in folder.glob("*/results-0/*.log"))
        gone = [n for n in range(1, first + 1) if f"<{n}>".encode() not in results]
        need(not gone, f"the clone has neither the input nor the result of {gone}")
        return "the clone has each input or its result"


main(check)
