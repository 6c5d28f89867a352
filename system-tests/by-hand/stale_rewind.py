"""A topic was linked again long ago. The writer later loses the few records of its newest leader epoch with its power.
Consumers of the standby, started after the relink, must go on at that truncation. CONTROL=1: no relink."""

import glob
import os

from confluent_kafka import TopicPartition

from lib import CONTROL, Java, main, named, need, pair, read, until, write
from nodes import nodes
from polling import Polling


def check():
    with pair() as p:
        p.topics(stays=1, pay=1)
        write(p.east, "pay", named("old", 0, 20))
        p.settle()
        if not CONTROL:
            p.command("link alter", p.east, "--exclude-topics", "pay", "--drop-in-use")
            until(lambda: p.command("status", p.west)["partitions"] == 1, "the topic has left the link")
            write(p.west, "pay", ["own"])
            p.command("link alter", p.east, "--exclude-topics", "", "--discard-differences")
        p.command("link alter", p.east, "--groups", "linked")
        write(p.east, "pay", named("new", 0, 1000))
        until(lambda: read(p.west, "pay")[-1:] == ["new999"], "the copy")
        java = Java(
            p, "j", "Reader", p.west, "pay", "group.id=j", "auto.offset.reset=earliest", "enable.auto.commit=false"
        )
        other = Polling(
            p.west, "own", lambda c: c.assign([TopicPartition("pay", 0, 0)]), **{"enable.auto.commit": False}
        )
        readers = {"Java": java.lines, "librdkafka": other.seen}
        p.act("stop", "east/101")
        (segment,) = glob.glob(f"{nodes(p, 'east')[0]['dir']}/**/pay-0/*.log", recursive=True)
        size = os.path.getsize(segment)
        p.act("start", "east/101")
        write(p.east, "pay", named("lost", 0, 5))
        until(lambda: all("lost4" in seen for seen in readers.values()), "the readers", 90)
        java.tell("hold")  # So that no release tells it that it is out of range.
        until(lambda: "holding" in java.lines, "a busy reader")
        p.act("kill", "east/101")
        os.truncate(segment, size)
        p.act("start", "east/101")
        write(p.east, "pay", named("after", 0, 10))
        until(lambda: write(p.east, "pay", ["end"]) or "end" in read(p.west, "pay"), "the copy", 90)
        java.tell("go")
        until(lambda: write(p.east, "pay", ["end"]) or all("end" in seen for seen in readers.values()), "the end", 90)
        again = {name: sum(v.startswith("new") for v in seen) - 1000 for name, seen in readers.items()}
        need(not any(again.values()), f"5 records were lost, and these were read again: {again}")
        return "nobody read a record twice"


main(check, mode="async")
