"""Answers about groups that lose nothing, but mislead. It is expected to fail, with each of these."""

import struct

from coordinators import ONE_LOG
from lib import Java, main, need, pair
from logs import commit
from polling import finish
from synchronous import await_zero_loss
from wire import Wire, compact, text

LOADING, POLICY_VIOLATION, NOT_FOUND = 14, 44, 69
LIMITS = [
    "the retry of a withheld deletion finds no group",
    "a running share group is described as empty",
    "the old writer refuses the retry of a commit that stands",
]


def is_described_as_empty(servers, group):
    wire = Wire(servers)
    wire.coordinate(77, 1, b"\0\x02" + compact(group) + b"\0\0", 6)
    return b"Empty" in wire.answer


def commit_again(servers, group):
    offsets = struct.pack(">qi", -1, 1) + text("t") + struct.pack(">iiq", 1, 0, 1) + text("")
    return Wire(servers).coordinate(8, 2, text(group) + struct.pack(">i", -1) + text("") + offsets, 15)


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(t=1)
        p.command("link alter", p.east, "--degrade-after", "never")
        member = Java(p, "member", "ShareReader", p.east, "t")
        finish(p.east, "t", [member.lines])
        for group in ("deleted", "kept"):
            commit(p.east, group, "t", 1)
        await_zero_loss(p)
        p.lag()
        need(Wire(p.east).delete_group("deleted") == LOADING, "inconclusive: the deletion's answer was not withheld")
        p.act("heal", "east")
        p.settle()
        retried = Wire(p.east).delete_group("deleted")
        p.command("switchover", p.west)
        seen = (
            retried == NOT_FOUND,
            is_described_as_empty(p.west, "queue"),
            commit_again(p.east, "kept") == POLICY_VIOLATION,
        )
        found = [limit for limit, shows in zip(LIMITS, seen) if shows]
        need(not found, ", ".join(found))
        return "each answer is true"


main(check, known=", ".join(LIMITS))
