"""The retry of a withheld deletion must succeed, and a running share group must not be described as empty after a flip.
It is expected to fail for what is left of these, and for the retry of a commit."""

import signal
import struct
import threading

from coordinators import ONE_LOG
from lib import Java, expect, main, need, pair
from logs import commit
from polling import finish
from synchronous import await_zero_loss
from wire import Wire, compact, text

LOADING, POLICY_VIOLATION, NOT_FOUND = 14, 44, 69
LIMITS = [
    "a running share group is listed as empty",
    "after a flip, the retry of a withheld deletion finds no group",
    "the old writer refuses the retry of a commit that stands",
]


def is_described_as_empty(servers, group):
    wire = Wire(servers)
    wire.coordinate(77, 1, b"\0\x02" + compact(group) + b"\0\0", 6)
    return b"Empty" in wire.answer


def is_listed_as_empty(servers, group):
    wire = Wire(servers)
    wire.coordinate(16, 5, b"\0\x02" + compact("Empty") + b"\x02" + compact("share") + b"\0", 5)
    return compact(group) in wire.answer


def commit_again(servers, group):
    offsets = struct.pack(">qi", -1, 1) + text("t") + struct.pack(">iiq", 1, 0, 1) + text("")
    return Wire(servers).coordinate(8, 2, text(group) + struct.pack(">i", -1) + text("") + offsets, 15)


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(t=1)
        p.command("link alter", p.east, "--degrade-after", "never")
        member = Java(p, "member", "ShareReader", p.clients, "t")
        finish(p.east, "t", [member.lines])
        for group in ("deleted", "late", "kept"):
            commit(p.east, group, "t", 1)
        await_zero_loss(p)
        p.lag()
        for group in ("deleted", "late"):
            need(Wire(p.east).delete_group(group) == LOADING, "inconclusive: the deletion's answer was not withheld")
        p.act("heal", "east")
        p.settle()
        expect(Wire(p.east).delete_group("deleted") == 0, "the retry of a withheld deletion finds no group")
        expect(Wire(p.east).delete_group("deleted") == NOT_FOUND, "a group is deleted twice")
        member.process.send_signal(signal.SIGSTOP)
        p.command("switchover", p.west)
        listed = is_listed_as_empty(p.west, "queue")
        threading.Timer(1, member.process.send_signal, [signal.SIGCONT]).start()
        expect(not is_described_as_empty(p.west, "queue"), "a running share group is described as empty")
        retried = Wire(p.west).delete_group("late")
        for limit, shows in zip(
            LIMITS, (listed, retried == NOT_FOUND, commit_again(p.east, "kept") == POLICY_VIOLATION)
        ):
            expect(not shows, limit)
        return "each answer is true"


main(check, known=f"^{'; '.join(LIMITS)}$")
