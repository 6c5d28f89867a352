"""Behind a cut line, a record and a share group's first member wait for the standby. Nothing may describe them meanwhile, since a
lossless failover would take them back. The link has only some groups."""

import struct

from lib import main, need, pair, until
from synchronous import await_zero_loss, is_stored, make_synchronous
from wire import Wire, compact, text

DESCRIBE_PRODUCERS, SHARE_HEARTBEAT, DESCRIBE_SHARE_GROUP, FIND_COORDINATOR, LIST_GROUPS = 61, 76, 77, 10, 16


def last_sequence(wire):
    code = wire.error(DESCRIBE_PRODUCERS, 0, b"\0\2" + compact("t") + b"\2" + struct.pack(">i", 0) + b"\0\0", 13)
    return struct.unpack_from(">qii", wire.answer, 17)[2] if code == 0 else None


def joins(wire, group):
    member = compact("AAAAAAAAAAAAAAAAAAAAAQ") + struct.pack(">i", 0)
    return wire.error(SHARE_HEARTBEAT, 1, b"\0" + compact(group) + member + b"\0\2" + compact("t") + b"\0", 5) == 0


def is_described(wire, group):
    return wire.error(DESCRIBE_SHARE_GROUP, 1, b"\0\2" + compact(group) + b"\0\0", 6) == 0


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.command("link alter", p.east, "--groups", "first|second")
        p.topics(t=1)
        await_zero_loss(p)
        wire = Wire(p.east, 77)
        wire.error(FIND_COORDINATOR, 0, text("first"), 0)
        until(lambda: wire.produce("t", 0) == 0 and joins(wire, "first"), "a write and a share group")
        make_synchronous(p, "never")
        until(lambda: last_sequence(wire) == 0 and is_described(wire, "first"), "their descriptions")
        p.lag()
        need(wire.produce("t", 1, timeout_ms=100) != 0 and not joins(wire, "second"), "answers did not wait")
        need(is_stored(p, "t", b"r1"), "inconclusive: the record was not appended")
        need(last_sequence(wire) is None, "a record that has not crossed was described")
        need(not is_described(wire, "second"), "a share group that has not crossed was described")
        need(wire.error(LIST_GROUPS, 0, b"", 0) != 0, "a group that has not crossed was listed")
        p.act("heal", "east")
        until(lambda: last_sequence(wire) == 1 and is_described(wire, "second"), "descriptions once the line is back")
        return "nothing was described before it had crossed"


main(check)
