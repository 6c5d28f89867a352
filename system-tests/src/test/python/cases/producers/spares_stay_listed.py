"""librdkafka's transactional producer asks for the brokers alone when it lacks its coordinator's ID, and forgets those that are
not listed. Both clusters must list both, or it could not follow the next failover. A new member is still told only of the writer."""

import struct

from lib import main, need, pair, until
from nodes import nodes
from wire import Wire, text

METADATA, FIND_COORDINATOR = 3, 10


def brokers(wire, *topics):
    wire.error(METADATA, 1, struct.pack(">i", len(topics)) + b"".join(map(text, topics)), 0)
    return struct.unpack_from(">i", wire.answer)[0] if wire.socket else 0


def told_a_producer(address):
    wire = Wire(address)
    wire.error(FIND_COORDINATOR, 1, text("payer") + b"\x01", 4)
    return brokers(wire)


def check():
    with pair("--combined") as p:
        p.topics(pay=1)
        for cluster in ("east", "west"):
            address = f"127.0.0.1:{nodes(p, cluster)[0]['ports']['CLIENTS']}"
            until(lambda: brokers(Wire(address), "pay") == 2, f"{cluster} hears the other cluster")
            until(lambda: told_a_producer(address) == 2, f"{cluster} lists both clusters for a producer", 30)
            need(brokers(Wire(address)) < 2, f"{cluster} tells a new member of the standby")
        return "a producer keeps both clusters"


main(check)
