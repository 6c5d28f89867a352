"""Acknowledged commits of which a synchronous writer loses one marker."""

import glob
import os
from pathlib import Path

from books import other
from lib import need, read, until
from nodes import nodes
from settling import Payer


def segment(p, cluster, topic):
    return max(glob.glob(f"{nodes(p, cluster)[0]['log_dir']}/{topic}-0/*.log"), key=os.path.getsize)


def reboot(p, cluster):
    """Its killed broker will find that the machine went down with it."""
    Path(nodes(p, cluster)[0]["log_dir"], "twinlog-boot").write_text("before the loss of power")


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
