"""librdkafka's consumers hear of a switchover's new leaders, and cannot reach them before that cluster dies. After the failover
all must read on. It is a race, so it can pass by luck. Run it with src/test/python/cases/run.
"""

import time

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, attempt, main, need, pair, until, write
from nodes import SPARE, configure, nodes, restart
from synchronous import await_zero_loss

PARTITIONS = 64
READERS = 150
readers = []  # One that has locked up cannot be closed.


def check():
    with pair("--combined") as p:
        west = nodes(p, "west")[0]
        listeners = next(line for line in open(f"{west['dir']}/server.properties") if line.startswith("advertised."))
        unreachable = listeners.split("=", 1)[1].strip().replace(str(west["ports"]["CLIENTS"]), str(SPARE))
        configure(west, {"advertised.listeners": unreachable})
        restart(p, "west")
        p.topics(t=PARTITIONS)

        def lacking(value):
            write(p.east, "t", [value])
            left, end = readers, time.monotonic() + 60
            while left and time.monotonic() < end:
                left = [each for each in left if value.encode() not in [got.value() for got in each.consume(99, 0.01)]]
            return len(left)

        for partition in range(PARTITIONS):
            write(p.east, "t", ["first"], partition, **{"enable.idempotence": False})
        servers = p.layout["clusters"]["east"]["clients"]
        readers.extend(Consumer({"bootstrap.servers": servers, "group.id": f"g{i}", **QUIET}) for i in range(READERS))
        for reader in readers:
            reader.assign([TopicPartition("t", partition, 0) for partition in range(PARTITIONS)])
        need(not lacking("before"), "inconclusive: not all consumers read")
        await_zero_loss(p)
        p.command("switchover", p.west)
        p.act("kill", "west")
        until(lambda: attempt("failover", "--bootstrap-server", p.east, "--accept-loss").returncode == 0, "a failover")
        stopped = lacking("after")
        need(not stopped, f"{stopped} of {READERS} consumers read no more")
        return "all read on"


main(check, known="consumers read no more", race=True)
