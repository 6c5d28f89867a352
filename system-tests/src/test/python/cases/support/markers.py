"""Acknowledged commits of which a synchronous writer loses one marker."""

import glob
import os
import struct
from pathlib import Path

from books import other
from lib import need, read, until
from logs import state
from nodes import nodes
from settling import Payer
from wire import Wire, compact, text

BELOW_A_MARKER = 75
CHECKPOINT = "recovery-point-offset-checkpoint"
CHECKPOINTS_SOON = ("--set", "log.flush.offset.checkpoint.interval.ms=200", "--set", "log.initial.task.delay.ms=0")


def await_checkpoint(folder):
    """The first may have begun before this call."""
    file, seen = folder / CHECKPOINT, set()
    until(lambda: seen.add(file.stat().st_mtime_ns) or len(seen) > 2, "a checkpoint")


def synced_offset(folder, topic):
    lines = (line.split() for line in (folder / CHECKPOINT).read_text().splitlines())
    return next(int(words[2]) for words in lines if words[0] == topic)


def segment(p, cluster, topic):
    return max(glob.glob(f"{nodes(p, cluster)[0]['log_dir']}/{topic}-0/*.log"), key=os.path.getsize)


def reboot(p, cluster):
    """Its killed broker will find that the machine went down with it."""
    Path(nodes(p, cluster)[0]["log_dir"], "twinlog-boot").write_text("before the loss of power")


def place(servers, topic, *brokers):
    """Moves a topic's first partition to these brokers, of which the first then leads it."""
    name = b"\x02" + compact(topic) + struct.pack(">bi", 2, 0)
    replicas = struct.pack(f">b{len(brokers)}i", len(brokers) + 1, *brokers)
    timeout = struct.pack(">i", 30_000)

    def has_moved():
        Wire(servers).error(45, 0, b"\0" + timeout + name + replicas + bytes(3), 5)
        Wire(servers).error(43, 2, bytes(2) + name + b"\0" + timeout + b"\0", 5)
        now = state(servers, topic)
        return (now.leader, now.replicas, len(now.isrs)) == (brokers[0], list(brokers), len(brokers))

    until(has_moved, f"the move of {topic}")


def gather(east, *topics):
    """Has the first of east's three brokers lead these topics and the only transaction log, since a `Wire` asks no other."""
    until(lambda: Wire(east).error(10, 1, text("any") + b"\x01", 4) == 0, "a coordinator")
    for topic in ("__transaction_state", *topics):
        place(east, topic, 101, 102, 103)


def abort_by_hand(servers, payer, topic):
    marker = struct.pack(">qh?", payer.producer_id, payer.epoch, False)
    body = b"\0\x02" + marker + b"\x02" + compact(topic) + b"\x02" + bytes(11)
    return Wire(servers).error(27, 1, body, -6)


def batches(file):
    data = Path(file).read_bytes()
    while data:
        size = 12 + int.from_bytes(data[8:12], "big")
        yield data[:size]
        data = data[size:]


class Unmarked:
    """A transaction with a record in the topic `name`, which will lose its marker, and one in `name-whole`."""

    def __init__(self, p, name, version, begins=True):
        self.p, self.name, self.whole = p, name, f"{name}-whole"
        p.topics(**{name: 1, self.whole: 1})
        self.payer = Payer(p.east, name, version, name)
        if begins:
            self.begin("east")

    def begin(self, writer, crosses=True):
        self.writer = writer
        self.payer.move(getattr(self.p, writer))
        self.payer.begin()
        self.size = os.path.getsize(self.segment(writer))
        if crosses:
            until(lambda: os.path.getsize(self.segment(other(writer))) == self.size, "the record crosses")

    def segment(self, cluster):
        return segment(self.p, cluster, self.name)

    def commit(self):
        self.payer.topic = self.whole
        self.payer.pay()
        self.payer.epoch += self.payer.version - 1

    def add(self, topic):
        """Its next transaction begins only once the coordinator has completed the last."""
        need(self.payer.add(topic) == 0, f"{self.name} cannot begin")

    def go_on(self, topic):
        self.payer.topic = topic
        self.payer.begin(int(topic == self.name and self.payer.version == 1))

    def lose_marker(self):
        os.truncate(self.segment(self.writer), self.size)

    def tears(self, servers):
        parts = [read(servers, topic) for topic in (self.name, self.whole)]
        return [] if parts == [["r0"], ["r0"]] else [f"the commit of {self.name} is torn: {parts}"]
