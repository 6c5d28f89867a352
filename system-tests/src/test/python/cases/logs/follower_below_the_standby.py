"""While the watermark waits for the standby, a follower must not join the ISR with only what lies below it.

The standby may have been sent more, and a clean election would then lose records that it holds.
"""

import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, until, write
from nodes import nodes
from synchronous import make_synchronous

# A writer appends only 2 MiB without a receipt. The follower needs one fetch for each record.
RECORDS, SIZE = 20, 90_000


def stored(node):
    return sum(file.stat().st_size for file in Path(node["log_dir"]).glob("t-0/*.log"))


def limit_replication(client, leader, rate):
    entry = ConfigEntry("leader.replication.throttled.rate", str(rate), incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("broker", str(leader["id"]), incremental_configs=[entry])
    client.incremental_alter_configs([resource])[resource].result(30)


def check():
    with pair("--set", f"replica.fetch.max.bytes={SIZE + 1000}", brokers=2) as p:
        leader, follower = nodes(p, "east")
        address = p.east.split(",")[0]
        client = admin(address)
        settings = {"min.insync.replicas": "1", "leader.replication.throttled.replicas": "*"}
        create_topic(client, NewTopic("t", 1, replica_assignment=[[leader["id"], follower["id"]]], config=settings))
        make_synchronous(p, "never")
        write(address, "t", ["first"])

        def in_sync():
            return follower["id"] in client.list_topics("t", timeout=30).topics["t"].partitions[0].isrs

        p.act("stop", f"east/{follower['id']}")
        until(lambda: not in_sync(), "the follower out of the ISR")
        limit_replication(client, leader, 1)
        p.lag()
        producer = Producer({"bootstrap.servers": address, "acks": 0, "batch.num.messages": 1, **QUIET})
        for _ in range(RECORDS):
            producer.produce("t", b"x" * SIZE, partition=0)
        until(lambda: stored(leader) > RECORDS * SIZE, "the records on the leader")

        p.act("start", f"east/{follower['id']}")
        until(lambda: follower["id"] in client.list_topics(timeout=30).brokers, "the follower's return")
        end = time.monotonic() + 8
        while time.monotonic() < end:
            need(not in_sync() or stored(follower) == stored(leader), "the follower joined the ISR below the standby")
            time.sleep(0.2)
        need(stored(follower) < stored(leader), "the follower caught up in spite of the throttle, as one of the ISR")

        limit_replication(client, leader, 10**9)
        until(in_sync, "the follower back in the ISR")
        return "the follower joined the ISR only at the local mark"


main(check, mode="async")
