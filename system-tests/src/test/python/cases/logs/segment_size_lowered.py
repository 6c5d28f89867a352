"""The writer has a batch that is larger than its topic's new segment.bytes. Every replica of the standby must take it."""

import time

from confluent_kafka.admin import ConfigResource

from lib import admin, main, named, need, pair, read, until, write
from logs import configure, create

VALUES = ["x" * 3_000_000] + named("r", 0, 10)


def segment_bytes(servers):
    client = admin(servers)
    return (
        next(iter(client.describe_configs([ConfigResource("topic", "t")]).values())).result(30)["segment.bytes"].value
    )


def check():
    with pair(brokers=2) as p:
        create(p, "t", {"max.message.bytes": "5000000", "min.insync.replicas": "2"})
        p.settle()
        p.command("link pause", p.west)
        write(p.east, "t", VALUES, **{"message.max.bytes": 5_000_000})
        configure(p.east, "t", {"segment.bytes": "1048576"})
        until(lambda: segment_bytes(p.west) == "1048576", "the setting has crossed")
        p.command("link resume", p.west)
        # Readers see a record only once both replicas have it.
        end = time.monotonic() + 45
        while (copied := read(p.west, "t")) != VALUES:
            need(time.monotonic() < end, f"{len(copied)} of 11 records were copied")
            time.sleep(1)
        return "all were copied"


main(check)
