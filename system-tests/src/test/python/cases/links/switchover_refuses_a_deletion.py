"""Deletions of records, each one offset further, keep coming while a switchover fences the writer. Some wait for the standby
just then, and are refused. The new writer's log must start where the old writer's did."""

import struct
import time

from lib import main, named, need, pair, read, say, until, write
from synchronous import Attempt, await_zero_loss
from wire import Wire, text

TOPIC, RECORDS = "cards", 2000
ERROR_AT = 18 + len(TOPIC)


def start_on(cluster):
    wire = Wire(cluster)
    body = struct.pack(">ibi", -1, 0, 1) + text(TOPIC) + struct.pack(">iiq", 1, 0, -2)
    return struct.unpack_from(">q", wire.answer, ERROR_AT + 10)[0] if wire.error(2, 2, body, ERROR_AT) == 0 else None


def switch_over(p, writer, standby):
    """Returns the starts that were confirmed, and those that the old writer showed after a refusal."""
    confirmed, shown, offset = [], [], start_on(writer)

    def delete_below(offset):
        body = struct.pack(">i", 1) + text(TOPIC) + struct.pack(">iiqi", 1, 0, offset, 30_000)
        code = Wire(writer).error(21, 1, body, ERROR_AT + 8)
        if code == 0:
            confirmed.append(offset)
        else:
            say(f"error {code} for offset {offset}")
            shown.append(start_on(writer))

    deletions, flip = [], None
    while not shown and offset < RECORDS:
        offset += 1
        deletions.append(Attempt(lambda offset=offset: delete_below(offset)))
        if confirmed and not flip:
            flip = Attempt(lambda: p.command("switchover", standby))
        time.sleep(0.05)
    need(flip, "inconclusive: a deletion failed before the switchover")
    until(flip.succeeded, "the switchover")
    for deletion in deletions:
        deletion.join(10)
    return confirmed, [start for start in shown if start is not None]


def check():
    with pair("--combined", rtt_ms=300) as p:
        p.topics(cards=1)
        write(p.east, TOPIC, named("card", 0, RECORDS))
        await_zero_loss(p)
        confirmed, shown = switch_over(p, p.east, p.west)
        need(shown, "inconclusive: the old writer showed no start after a refusal")
        start = RECORDS - len(read(p.west, TOPIC))
        need(start >= max(confirmed), f"the switchover brought back the records from {start} to {max(confirmed)}")
        need(start <= min(shown), f"the switchover deleted the records from {min(shown)} to {start}, which was refused")
        return f"both logs start at {start}"


main(check)
