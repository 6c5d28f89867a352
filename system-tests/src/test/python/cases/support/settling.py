"""Links that flip apart, and producers whose last commit is unanswered."""

import struct

from confluent_kafka.admin import NewTopic

from lib import admin, need, until
from wire import UNKNOWN_PRODUCER, Wire, text

OTHER_PRODUCER_ID, FENCED, ABORTABLE = 49, 90, 120
ANSWERS = {0: "confirmed", FENCED: "fenced", ABORTABLE: "abortable", UNKNOWN_PRODUCER: "abortable"}


def links(p, partitions, *names, following=None):
    """A link from east to west for each name, over the topic of that name."""
    east, west, client = p.layout["clusters"]["east"], p.layout["clusters"]["west"], admin(p.east)
    for made in client.create_topics([NewTopic(name, partitions, p.brokers) for name in names]).values():
        made.result(30)
    for name in names:
        ends = ["--writer", east["peer"], "--standby", west["peer"]]
        witness = ["--witness", east["witness_url"], "--standby-witness", west["witness_url"]]
        more = ["--follow-listener", "CLIENTS"] if name == following else []
        p.command("link create", p.east, "--link", name, *ends, *witness, "--topics", name, "--groups", name, *more)
    for name in names:
        until(lambda name=name: p.command("status", p.west, "--link", name)["promotable"], f"{name} is promotable")


class Payer(Wire):
    """An instance that writes one partition, in either transaction version."""

    def __init__(self, address, name, version, topic, partition=0):
        super().__init__(address, name=name)
        self.version, self.topic, self.partition = version, topic, partition
        need(self.start() == 0, f"inconclusive: {name} cannot start")

    def finish(self, commit):
        return (self.end if self.version == 1 else self.end_version_2)(commit)

    def begin(self, sequence=0):
        need(self.add(self.topic, self.partition) == 0, f"{self.name} cannot begin")
        until(lambda: self.produce(self.topic, sequence, self.partition) == 0, f"the record of {self.name}")

    def send_offset(self, topic, offset):
        """For the group of its name, whether it has added that to its transaction or not."""
        self.error(10, 1, text(self.name) + b"\0", 4)
        topics = struct.pack(">i", 1) + text(topic) + struct.pack(">iiq", 1, 0, offset) + text("")
        need(
            self.coordinate(28, 1, text(self.name) + self.identity() + topics, 18 + len(topic)) == 0,
            "inconclusive: no offset",
        )

    def add_offset(self, topic, offset):
        need(self.coordinate(25, 1, self.identity() + text(self.name), 4) == 0, f"{self.name} cannot add its group")
        self.send_offset(topic, offset)

    def pay(self):
        self.begin()
        need(self.finish(True) == 0, f"{self.name} cannot commit")
        return self

    def repeat(self, address):
        self.move(address)
        code = self.finish(True)
        return ANSWERS.get(code, code)

    def abort(self, address):
        self.move(address)
        return self.finish(False)

    def is_fenced(self, address):
        return self.abort(address) in (FENCED, OTHER_PRODUCER_ID)

    def expect(self, address, survived):
        """What is wrong with the answer to a repeat of its commit. Version 1 cannot confirm one after a failover."""
        due = "abortable" if not survived else "confirmed" if self.version == 2 else "fenced"
        answer = self.repeat(address)
        return [] if answer == due else [f"{self.name}'s commit is {answer}, not {due}"]
