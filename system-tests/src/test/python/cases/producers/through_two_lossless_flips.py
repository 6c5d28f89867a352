"""What producers may be told around a switchover and a lossless failover back, one request at a time.

1. A batch that has the numbers of an aborted one is not acknowledged as its repeat.
2. librdkafka can abort a transaction whose only adding the old writer refused.
3. A transaction that the failover aborts takes no more writes, not even in a partition that it had only added.
4. No lossless flips explain a gap, however often the batch beyond it comes.
5. A producer's first batch in a partition is awaited for seconds. If it never comes, as when the producer's state has expired, the next is taken,
   and its other partitions do not wait again.
"""

import time

from coordinators import ONE_LOG
from lib import comes_true, main, need, pair, read, until
from settling import Payer
from synchronous import await_zero_loss
from wire import Wire

REUSED, ABORTING, ADDED, GAPPED, UNKNOWN = range(5)
STALL_S = 2


def reuse_numbers(p):
    payer = Payer(p.east, "reusing", 1, "t", REUSED)
    payer.begin()
    need(payer.finish(False) == payer.add("t", REUSED) == 0, "inconclusive: no second transaction")
    payer.timestamp += 1
    is_confirmed = payer.produce("t", 0, REUSED) == payer.finish(True) == payer.start() == 0
    return ["a confirmed commit lacks its record"] if is_confirmed and not read(p.east, "t", REUSED) else []


def overtake_first_batch(p):
    until(lambda: Wire(p.west, 779).produce("t", 0, UNKNOWN) == 0, "west takes writes")
    stalled, expired = Wire(p.west, 780), Wire(p.west, 781)
    end = time.monotonic() + STALL_S
    while time.monotonic() < end:
        if 0 in [wire.produce("t", 1, UNKNOWN) for wire in (stalled, expired)] and time.monotonic() < end:
            return ["a producer's first batch was overtaken"]
        time.sleep(0.1)
    for sequence in (0, 1):
        until(lambda sequence=sequence: stalled.produce("t", sequence, UNKNOWN) == 0, "the stalled batches")
    if not comes_true(lambda: expired.produce("t", 1, UNKNOWN) == 0, 20):
        return ["an idle producer cannot go on"]
    return [] if 0 in [expired.produce("t", 1, GAPPED) for _ in range(3)] else ["an idle producer waits again"]


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(t=5)
        wrong = reuse_numbers(p)
        aborting, plain = Payer(p.east, "aborting", 1, "t", ABORTING).pay(), Wire(p.east, 777)
        until(lambda: plain.produce("t", 0, GAPPED) == 0, "the first batch")
        await_zero_loss(p)
        p.command("switchover", p.west)
        if code := aborting.abort(p.west):
            wrong.append(f"an abort after the switchover fails with {code}")
        wrong += overtake_first_batch(p)

        await_zero_loss(p)
        adding = Payer(p.west, "adding", 1, "t", ADDED)
        need(adding.add("t", ADDED) == 0, "inconclusive: it cannot begin")
        p.act("kill", "west")
        need(p.command("failover", p.east)["lossless"], "inconclusive: the failover was not lossless")
        for wire in (adding, plain):
            wire.move(p.east)
        if 0 in [adding.produce("t", 0, ADDED) for _ in range(5)]:
            wrong.append("an aborted transaction took a write")
        until(lambda: Wire(p.east, 778).produce("t", 0, GAPPED) == 0, "east takes writes")
        if 0 in [plain.produce("t", 2, GAPPED) for _ in range(10)]:
            wrong.append("a batch has overtaken another")
        need(not wrong, "; ".join(wrong))
        until(lambda: plain.produce("t", 1, GAPPED) == 0, "the batch that was overtaken")
        return "every answer was true"


main(check)
