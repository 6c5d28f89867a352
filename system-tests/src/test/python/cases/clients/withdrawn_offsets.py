"""A transaction's offsets are not confirmed, since the line is cut. librdkafka keeps a coordinator that says it is loading,
and waits for it even after a failover has taken it off the list. So it must be told to look again; Java need not be.
Once the writer has lost its lease, librdkafka's offsets must not stay unanswered, and its look-up of the group must not fail
within the second in which it would not repeat it. Once the lease is back, it must be woken: it may have dropped its coordinator."""

import struct
import time
from contextlib import suppress

from lib import expect, main, need, pair, until, write
from synchronous import Attempt, make_synchronous
from wire import HUNG_UP, Wire, text

LOADING, NOT_AVAILABLE = 14, 15


def offsets(wire):
    partition = struct.pack(">i", 1) + text("t") + struct.pack(">iiq", 1, 0, 0) + text("")
    return 28, 0, text(wire.name) + text("g") + struct.pack(">qh", wire.producer_id, wire.epoch) + partition, -2


def add_group(p, name, software):
    """A waking closes the connection that this leaves open."""
    wire = Wire(p.layout["clusters"]["east"]["clients"], name=name, software=software)
    wire.coordinate(10, 1, text("g") + b"\0", 4)
    codes = (wire.start(), wire.coordinate(25, 1, wire.identity() + text("g"), 4))
    need(codes == (0, 0), f"inconclusive: the adding of a group got {codes}")
    return wire


def pipeline(p, name, software):
    wire = add_group(p, name, software)
    wire.socket = None
    need(wire.coordinate(*offsets(wire)) == 0, "inconclusive: a transaction's offsets were refused")
    return wire


def after_the_lease(p, wires):
    ends = []

    def repeat(wire):
        while (code := wire.error(*offsets(wire))) == NOT_AVAILABLE:
            pass
        ends.append(code)

    for wire in wires:  # Apart, since one's offsets may be withdrawn just as the lease ends.
        Attempt(lambda wire=wire: repeat(wire))
        time.sleep(2)
    p.act("isolate", "east")
    until(lambda: len(ends) == len(wires), "the lease ends")
    expect(HUNG_UP in ends, f"offsets stayed unanswered past the lease, and then got {ends}")

    time.sleep(2)  # The writer expects its lease back for a second.
    stranger = Wire(p.layout["clusters"]["east"]["clients"])
    stranger.connect()
    time.sleep(1)
    began = time.monotonic()
    need(stranger.error(10, 1, text("g") + b"\0", 4) == HUNG_UP, "the isolated writer answered a look-up")
    expect(time.monotonic() - began > 1, "a look-up failed too soon for librdkafka to repeat it")


def after_the_return(p):
    p.act("heal", "east")
    write(p.east, "t", ["again"])
    wire = add_group(p, "returned", "librdkafka")
    wire.socket.settimeout(30)
    with suppress(TimeoutError):
        if not wire.socket.recv(1):
            return
    need(False, "a producer that may wait for a dropped coordinator is not woken")


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        right = {"librdkafka": NOT_AVAILABLE, "apache-kafka-java": LOADING}
        wires = [pipeline(p, name, name) for name in right]
        second = pipeline(p, "second", "librdkafka")
        p.lag()
        told = {wire.name: wire.error(*offsets(wire)) for wire in wires}
        need(told == right, f"the unconfirmed offsets got {told}")
        after_the_lease(p, [wires[0], second])
        after_the_return(p)
        return "librdkafka is sent to look for its coordinator again"


main(check)
