"""The clusters have the same node IDs, and an admin client dials the old writer just after a switchover. Java keeps that socket
for the new writer's broker, so it must be closed, and not be given an empty share of a list."""

import time

from lib import main, need, pair, until
from nodes import begin
from synchronous import await_zero_loss
from wire import HUNG_UP, Wire

LIST_GROUPS, NOT_COORDINATOR = 16, 16


def listed(wire):
    return wire.error(LIST_GROUPS, 0, b"", 0)


def check():
    with pair("--combined", "--mode", "sync", "--same-node-ids") as p:

        def dial():
            wire = Wire(p.layout["clusters"]["east"]["clients"], software="apache-kafka-java")
            wire.connect()
            return wire

        p.topics(t=1)
        await_zero_loss(p)
        until(lambda: listed(dial()) == 0, "a list")
        switchover = begin("switchover", "--bootstrap-server", p.west)
        while listed(dial()) not in (HUNG_UP, NOT_COORDINATOR):
            need(not switchover.poll(), "inconclusive: the switchover failed")
            time.sleep(0.05)
        early = dial()
        need(switchover.wait() == 0, "inconclusive: the switchover failed")
        until(lambda: listed(dial()) == 0, "an empty share for a client that knows the new writer")
        need(listed(early) == HUNG_UP, "a socket that was dialled for the writer got an empty list")
        return "the socket was closed"


main(check)
