"""A coordinator misses a lossless failover, and its log takes no writes, so it tries to settle again and again. Producers of
kept IDs repeat their commits meanwhile. None may get a fatal error, and each must commit once the log takes writes."""

import time
from collections import Counter

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from coordinators import ONE_LOG
from lib import admin, main, need, pair, say
from nodes import nodes
from synchronous import Attempt, await_zero_loss
from wire import COORDINATOR_BUSY, Wire

STATE, PRODUCERS = "__transaction_state", 8


def coordinator(p, cluster):
    """It, and the other broker."""
    servers = getattr(p, cluster)
    Wire(servers).coordinate(10, 1, b"\0\1x\1", 4)
    leader = admin(servers).list_topics(STATE, 30).topics[STATE].partitions[0].leader
    return sorted(nodes(p, cluster), key=lambda node: node["id"] != leader)


def address(node):
    return f"127.0.0.1:{node['ports']['DIRECT']}"


def check():
    with pair(*ONE_LOG, brokers=2) as p:
        p.topics(pay=1)
        p.command("link alter", p.east, "--keep-transactions", "sink-.*")
        await_zero_loss(p)
        old, (new, follower) = coordinator(p, "east")[0], coordinator(p, "west")
        wires = [Wire(address(old), name=f"sink-{index}") for index in range(PRODUCERS)]
        need(all(wire.start() == wire.add("pay") == 0 for wire in wires), "inconclusive: no transaction")
        both = ConfigEntry("min.insync.replicas", "2", incremental_operation=AlterConfigOpType.SET)
        west, log = admin(p.west), ConfigResource("topic", STATE, incremental_configs=[both])
        west.incremental_alter_configs([log])[log].result(30)
        p.act("stop", f"west/{follower['id']}")
        await_zero_loss(p)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was lossy")

        answers, end = Counter(), time.monotonic() + 15

        def repeat(wire):
            wire.move(address(new))
            while time.monotonic() < end:
                answers[wire.error(26, 2, wire.identity() + b"\1", 4)] += 1

        for each in [Attempt(lambda wire=wire: repeat(wire)) for wire in wires]:
            each.join()
        say(answers)
        need(set(answers) <= set(COORDINATOR_BUSY), f"the commits got {answers}")
        p.act("start", f"west/{follower['id']}")
        need(all(wire.end(True) == 0 for wire in wires), "a kept transaction cannot commit")
        return "each waited, and then committed"


main(check)
