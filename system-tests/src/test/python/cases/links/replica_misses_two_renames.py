"""A standby's broker is away while a topic is deleted and restored. It stays an eligible leader, and then starts first.
Every stop is clean, so it must find its files under their first name."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import state
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", brokers=3, rtt_ms=10) as p:
        p.command("link alter", p.east, "--exclude-topics", "saved")
        east = admin(p.east)
        create_topic(east, NewTopic("orders", 1, 3, config={"min.insync.replicas": "3"}))
        write(p.east, "orders", named("r", 0, 10))
        await_zero_loss(p)
        until(lambda: len(read(p.west, "orders")) == 10, "the copy")
        p.act("stop", "west/203")
        east.delete_topics(["orders"])["orders"].result(60)
        until(lambda: p.command("link deleted-topics", p.west)["topics"], "the kept copy")
        p.command("link restore-topic", p.west, "--topic", "orders", "--as", "saved")
        for node in ("west/201", "west/202"):
            p.act("stop", node)
        p.act("start", "west/203")
        until(lambda: state(p.west.split(",")[-1], "saved").leader == 203, "the returning broker leads")
        p.act("start", "west")
        until(lambda: len(state(p.west, "saved").isrs) == 3, "all in sync")
        left = len(read(p.west, "saved"))
        need(left == 10, f"the restored topic has {left} of 10 records")
        return "the replica found its files"


main(check)
