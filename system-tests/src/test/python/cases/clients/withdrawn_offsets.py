"""A transaction's offsets are not confirmed, since the line is cut. librdkafka keeps a coordinator that says it is loading,
and waits for it even after a failover has taken it off the list. So it must be told to look again; Java need not be."""

import struct

from lib import main, need, pair
from synchronous import make_synchronous
from wire import Wire, text

LOADING, NOT_AVAILABLE = 14, 15


def offsets(wire):
    partition = struct.pack(">i", 1) + text("t") + struct.pack(">iiq", 1, 0, 0) + text("")
    return 28, 0, text(wire.name) + text("g") + struct.pack(">qh", wire.producer_id, wire.epoch) + partition, -2


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        right = {"librdkafka": NOT_AVAILABLE, "apache-kafka-java": LOADING}
        wires = [Wire(p.layout["clusters"]["east"]["clients"], name=name, software=name) for name in right]
        for wire in wires:
            wire.coordinate(10, 1, text("g") + b"\0", 4)
            codes = (
                wire.start(),
                wire.coordinate(25, 1, wire.identity() + text("g"), 4),
                wire.coordinate(*offsets(wire)),
            )
            need(codes == (0, 0, 0), f"inconclusive: a transaction with offsets got {codes}")
        p.lag()
        told = {wire.name: wire.error(*offsets(wire)) for wire in wires}
        need(told == right, f"the unconfirmed offsets got {told}")
        return "librdkafka is sent to look for its coordinator again"


main(check)
