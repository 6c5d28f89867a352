"""A synchronous writer that has lost its lease refuses the writes that it holds, and never shows them, also as it rejoins."""

import threading
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, main, need, pair, until, write
from synchronous import is_stored, make_synchronous
from wire import NOT_LEADER, Wire


def follow(servers, seen):
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "probe", "enable.auto.commit": False, **QUIET})
    consumer.assign([TopicPartition("t", 0, 0)])
    while True:
        message = consumer.poll(1)
        if message and message.error() is None:
            seen.append(message.value().decode())


def check():
    with pair() as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])
        seen, wrong = [], []
        threading.Thread(target=follow, args=(p.east, seen), daemon=True).start()
        until(lambda: seen, "the first record")

        p.lag()
        held = ThreadPoolExecutor().submit(Wire(p.east, epoch=-1).produce, "t", -1, timeout_ms=300_000)
        until(lambda: is_stored(p, "t", b"r-1"), "the write in the log")
        p.act("isolate", "east")
        if held.result() != NOT_LEADER:
            wrong.append(f"the held write was not refused when the lease ended, but got {held.result()}")

        need(p.command("failover", p.west)["lossless"], "inconclusive: the failover was not lossless")
        p.act("heal", "east")
        until(lambda: p.command("status", p.east)["phase"].upper() == "DEPOSED", "the old writer knows")
        need(p.command("rejoin", p.east)["partitions"], "inconclusive: the old writer had no suffix")
        write(p.west, "t", ["second", "third"])
        until(lambda: "third" in seen, "the new writer's records on the old one")
        if seen != ["first", "second", "third"]:
            wrong.append(f"the old writer's reader got {seen}")
        need(not wrong, "; ".join(wrong))
        return "the held write was refused, and never read"


main(check, mode="async")
