"""The writer is dead, and a running Java client has got through to the standby before the failover. It must keep that
socket, since among many dead brokers it can need a minute to find another. A new client is sent on to its other addresses,
and nobody is told that there are no topics."""

import struct
from concurrent.futures import ThreadPoolExecutor

from lib import main, need, pair, until
from wire import HUNG_UP, Wire, text

METADATA, FIND_COORDINATOR, COORDINATOR_NOT_AVAILABLE = 3, 10, 15
ONE_TOPIC, ALL_TOPICS, NO_TOPICS = struct.pack(">i", 1) + text("t"), struct.pack(">i", -1), struct.pack(">i", 0)


def brokers(client, topics=ONE_TOPIC):
    """How many the answer names, or HUNG_UP."""
    return client.error(METADATA, 1, topics, 2)


def check():
    with pair("--combined") as p:

        def java(requests):
            client = Wire(p.layout["clusters"]["west"]["clients"], software="apache-kafka-java")
            client.correlation_id = requests
            return client

        p.topics(t=1)
        p.settle()
        p.act("kill", "east")
        until(lambda: brokers(java(1)) == HUNG_UP, "a hang-up on a new client")
        running = java(1000)
        with ThreadPoolExecutor() as pool:
            lists = pool.map(lambda topics: brokers(java(1000), topics), [ALL_TOPICS, NO_TOPICS])
            named = brokers(running)
            need(named == 0, f"the running client was hung up on, or told of brokers: {named}")
            need(list(lists) == [HUNG_UP, HUNG_UP], "a list of topics or brokers was answered")
        error = running.error(FIND_COORDINATOR, 1, text("id") + b"\x01", 4)
        need(error == COORDINATOR_NOT_AVAILABLE, f"its look-up of a coordinator ended with {error}")
        socket = running.socket
        p.command("failover", p.west)
        until(lambda: brokers(running) > 0, "the new writer's brokers")
        need(running.socket is socket, "the client had to dial again")
        return "the client kept its socket through the failover"


main(check, mode="async")
