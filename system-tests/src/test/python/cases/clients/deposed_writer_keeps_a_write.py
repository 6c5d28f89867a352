"""A write waits for a frozen replica of the writer's own when the writer is deposed. It must be refused then, since its producer
would otherwise stay away from the new writer until the request times out."""

from concurrent.futures import ThreadPoolExecutor, wait

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, need, pair, until
from nodes import nodes
from synchronous import await_zero_loss, is_stored
from wire import NOT_LEADER, Wire

STAYS_IN_SYNC = ("--set=broker.session.timeout.ms=120000", "--set=replica.lag.time.max.ms=120000")


def check():
    with pair("--combined", "--mode", "sync", *STAYS_IN_SYNC, brokers=2) as p:
        leader, follower = (node["id"] for node in nodes(p, "east"))
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[leader, follower]]))
        wire = Wire(p.east, 77)
        until(lambda: wire.produce("t", 0) == 0, "a first write")
        await_zero_loss(p)
        p.act("pause", f"east/{follower}")
        wire.socket.settimeout(None)
        write = ThreadPoolExecutor().submit(wire.produce, "t", 1, timeout_ms=200_000)
        until(lambda: is_stored(p, "t", b"r1"), "the append")
        p.command("failover", p.west, "--depose-live-writer", "--accept-loss")
        p.act("resume", f"east/{follower}")
        need(wait([write], 15).done, "the deposed writer kept the write unanswered")
        need(write.result() == NOT_LEADER, f"the write ended with {write.result()}")
        return "the write was refused at the deposal"


main(check)
