"""A `latest` group begins on a healthy link, and 100 records cross. Its member handles ten, and its first commit is lost.
It dies with its region. Its successor must begin no later than the eleventh record. CONTROL=1 lets the commit cross.
WAIT=340 starts the successor that many seconds later."""

import os
import time

from confluent_kafka import TopicPartition

from lib import CONTROL, Java, main, named, need, pair, until, write
from polling import Polling, stored

PROTOCOLS = ("classic", "consumer")


def member(p, protocol):
    """It knows only east's direct listener, and so is gone with east."""
    settings = {"group.protocol": protocol, "enable.auto.commit": False, "enable.partition.eof": True}
    return Polling(p.east, protocol, lambda c: c.subscribe(["t"]), "kept9", **settings)


def successor(p, protocol):
    """It never commits: a first commit sends it back, and could do so before it has read anything."""
    settings = (f"group.id={protocol}", f"group.protocol={protocol}", "enable.auto.commit=false")
    return Java(p, protocol, "Reader", p.clients, "t", *settings)


def values(reader):
    return [line for line in reader.lines if line != "assigned"]


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        members = [member(p, protocol) for protocol in PROTOCOLS]
        until(lambda: all(each.ended for each in members), "their positions", 120)
        write(p.east, "t", named("kept", 0, 100))
        until(lambda: all(each.busy for each in members), "ten records", 120)
        p.settle()
        if not CONTROL:
            p.lag()
        for each in members:
            each.consumer.commit(offsets=[TopicPartition("t", 0, 10)], asynchronous=False)
        if CONTROL:
            until(lambda: all(stored(p.west, group, "t") == 10 for group in PROTOCOLS), "the commits on the standby")
        p.fail_over()

        write(p.west, "t", named("new", 0, 20))
        time.sleep(int(os.environ.get("WAIT", 0)))
        readers = {protocol: successor(p, protocol) for protocol in PROTOCOLS}
        until(lambda: all(map(values, readers.values())), "the successors' first records", 180)
        first = {protocol: values(reader)[0] for protocol, reader in readers.items()}
        need(set(first.values()) <= set(named("kept", 0, 11)), f"successors began past unread records: {first}")
        return f"the successors began at {first}"


main(check, mode="async")
