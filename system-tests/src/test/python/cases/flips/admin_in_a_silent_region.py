"""The writer's region falls silent, and is failed over. A librdkafka admin client with the manual's settings must follow
within 60 s."""

import time
from contextlib import suppress

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from lib import QUIET, admin, main, need, pair

SETTINGS = {
    "socket.timeout.ms": 5000,
    "socket.connection.setup.timeout.ms": 3000,
    "metadata.recovery.rebootstrap.trigger.ms": 5000,
}


def cluster_id(client, seconds):
    with suppress(KafkaException):
        return client.describe_cluster(request_timeout=seconds).result(60).cluster_id


def check():
    with pair("--combined", brokers=3) as p:
        p.settle()
        client, direct = AdminClient({"bootstrap.servers": p.clients, **QUIET, **SETTINGS}), admin(p.west)
        west = direct.list_topics(timeout=30).cluster_id
        need(cluster_id(client, 30) not in (None, west), "inconclusive: the client is not at the writer")
        client.list_consumer_groups(request_timeout=20).result(30)
        time.sleep(2)
        p.act("pause", "east")
        end = time.monotonic() + 60
        p.command("failover", p.west)
        while cluster_id(client, 5) != west:
            need(time.monotonic() < end, "the client has not left the silent region")
            time.sleep(0.3)
        return "it followed"


main(check, known="has not left the silent region", race=True)
