"""Acknowledged commits of which a synchronous writer loses one marker."""

import glob
import os

from lib import need, read, until
from nodes import nodes
from settling import Payer
from synchronous import high_watermark


class Unmarked:
    """A transaction with a record in the topic `name`, which will lose its marker, and one in `name-whole`."""

    def __init__(self, p, name, version):
        self.p, self.name, self.whole = p, name, f"{name}-whole"
        p.topics(**{name: 1, self.whole: 1})
        self.payer = Payer(p.east, name, version, name)
        self.payer.begin()
        self.size = os.path.getsize(self.segment("east"))
        until(lambda: self.lacks_marker("west"), "the record crosses")

    def segment(self, cluster):
        return max(glob.glob(f"{nodes(self.p, cluster)[0]['log_dir']}/{self.name}-0/*.log"), key=os.path.getsize)

    def lacks_marker(self, cluster):
        return os.path.getsize(self.segment(cluster)) == self.size

    def commit(self):
        self.payer.topic = self.whole
        self.payer.pay()
        self.payer.epoch += self.payer.version - 1

    def go_on(self, topic):
        """Its next transaction begins only once the coordinator has completed the commit."""
        self.payer.topic = topic
        self.payer.begin()

    def lose_marker(self):
        os.truncate(self.segment("east"), self.size)

    def need_whole(self):
        until(lambda: high_watermark(self.p.west, self.name) == 2, "a marker")
        parts = [read(self.p.west, topic) for topic in (self.name, self.whole)]
        need(parts == [["r0"], ["r0"]], f"the commit of {self.name} is torn: {parts}")
