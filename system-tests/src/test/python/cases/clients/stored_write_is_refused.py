"""A producer on the old writer's direct listener repeats a batch that crossed before a failover. A final refusal would have it
write that again elsewhere, so only a batch that cannot be stored gets one. The same holds for a deletion of records."""

import struct

from lib import main, need, pair, until
from synchronous import await_zero_loss
from wire import NOT_LEADER, Wire, text

REFUSED = 44


def delete(wire, offset):
    body = struct.pack(">i", 1) + text("t") + struct.pack(">iiqi", 1, 0, offset, 30_000)
    return wire.error(21, 1, body, 27)


def check_answers(wire, when):
    later = Wire(f"127.0.0.1:{wire.address[1]}", wire.producer_id)
    until(lambda: later.produce("t", 2) == REFUSED, f"a final refusal of a new batch {when}")
    need(wire.produce("t", 1) == NOT_LEADER, f"{when}, a stored batch was refused for good")
    wire.epoch = later.epoch = 1
    need(wire.produce("t", 0) == NOT_LEADER, f"{when}, a stored batch that was numbered anew was refused for good")
    need(later.produce("t", 0) == REFUSED, f"{when}, a new batch of a new epoch was not refused for good")
    wire.epoch = 0
    need(delete(wire, 1) == NOT_LEADER, f"{when}, a deletion that was done was refused for good")
    need(delete(wire, 2) == REFUSED, f"{when}, a new deletion was not refused for good")


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=1)
        wire = Wire(p.east, 77)
        until(lambda: wire.produce("t", 0) == wire.produce("t", 1) == delete(wire, 1) == 0, "the writes")
        await_zero_loss(p)
        p.act("isolate", "east")
        p.command("failover", p.west)
        p.act("heal", "east")
        check_answers(wire, "before the rejoin")
        p.command("rejoin", p.east)
        check_answers(wire, "after the rejoin")
        return "only what cannot have been done was refused for good"


main(check)
