"""The writer deletes records before they are copied, and the standby then has a backlog. Its `earliest` consumers must go
on at the new start while it catches up. CONTROL=1: nothing is deleted."""

import time

from confluent_kafka import TopicPartition

from lib import CONTROL, Java, main, named, need, pair, say, until, write
from logs import extent, trim
from polling import Polling


def check():
    with pair() as p:
        p.topics(pay=1)
        p.command("link alter", p.east, "--groups", "linked", "--throttle", "100KB")
        write(p.east, "pay", named("old", 0, 20))
        settings = {"auto.offset.reset": "earliest", "enable.auto.commit": "false"}
        args = [f"{k}={v}" for k, v in settings.items()]
        readers = {
            kind: Java(p, kind, "Reader", p.west, "pay", f"group.id={kind}", f"group.protocol={kind}", *args).lines
            for kind in ("classic", "consumer")
        }
        readers["librdkafka"] = Polling(
            p.west, "own", lambda c: c.assign([TopicPartition("pay", 0, 0)]), **settings
        ).seen
        until(lambda: all("old19" in seen for seen in readers.values()), "the readers", 90)
        p.command("link pause", p.east)
        time.sleep(2)
        write(p.east, "pay", [f"new{i} " + "x" * 10_000 for i in range(1000)], **{"batch.num.messages": 5})
        if not CONTROL:
            trim(p.east, "pay", 100)
        p.command("link resume", p.east)
        until(lambda: extent(p.west, "pay")[1] > 100, "the copy goes on")
        time.sleep(20)
        got = {name: sum(v.startswith("new") for v in seen) for name, seen in readers.items()}
        say(extent(p.west, "pay"), got)
        need(all(got.values()), f"readers stand still: {got}")
        return "all read on"


main(check, mode="async")
