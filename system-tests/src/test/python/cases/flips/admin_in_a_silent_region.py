"""The writer's region falls silent, and is failed over. A librdkafka admin client with the manual's settings must follow
within 60 s, and so should one that lacks the last of them.

STOCK=1 freezes only the broker that the clients take for the controller, in one cluster without the agent.
"""

import os
import time
from contextlib import suppress

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from lib import QUIET, admin, main, need, pair, until
from nodes import nodes

STOCK = bool(os.environ.get("STOCK"))
SETTINGS = {
    "socket.timeout.ms": 5000,
    "socket.connection.setup.timeout.ms": 3000,
    "metadata.recovery.rebootstrap.trigger.ms": 5000,
}
REFRESH = {"topic.metadata.refresh.interval.ms": 5000}


def cluster_id(client, seconds):
    with suppress(KafkaException):
        return client.describe_cluster(request_timeout=seconds).result(60).cluster_id


def follows(client, cluster, end):
    while cluster_id(client, 5) != cluster:
        if time.monotonic() > end:
            return False
        time.sleep(0.3)
    return True


def check():
    with pair("--no-agent" if STOCK else "--combined", brokers=3) as p:
        servers, first = p.east if STOCK else p.clients, nodes(p, "east")[0]["id"]
        if not STOCK:
            p.settle()
        tuned, plain = (
            AdminClient({"bootstrap.servers": servers, **QUIET, **SETTINGS, **more}) for more in (REFRESH, {})
        )
        direct = admin(p.east if STOCK else p.west)
        goal = direct.list_topics(timeout=30).cluster_id
        for client in (tuned, plain):
            need(cluster_id(client, 30) not in (None, None if STOCK else goal), "inconclusive: it is not at the writer")
            client.list_consumer_groups(request_timeout=20).result(30)
        if STOCK:
            until(lambda: plain.list_topics(timeout=30).controller_id == first, "that broker is named")
        time.sleep(2)
        p.act("pause", f"east/{first}" if STOCK else "east")
        end = time.monotonic() + 60
        if not STOCK:
            p.command("failover", p.west)
        # It tries its brokers at random, so only a longer stay is sure to be no bad luck.
        need(follows(tuned, goal, end + 60), "the client with the manual's settings stays for two minutes")
        need(time.monotonic() < end and follows(plain, goal, end), "a client has not left the silent region")
        return "both followed"


main(check, known="has not left the silent region", race=True)
