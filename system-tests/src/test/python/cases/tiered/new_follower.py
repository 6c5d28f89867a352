"""A new follower begins where the remote records end, inside a transaction that is aborted later. Kafka deletes the producer
snapshot that it has fetched for that place, so the follower files no abort, and as leader shows the records as committed.
CONTROL=1 runs stock Kafka.
"""

from books import values
from lib import CONTROL, main, need, pair, until, write
from logs import create, state
from tiers import TIERED, add, begin, local_starts


def check():
    with pair("--tiered", "east", "--mode", "async", *(["--no-agent"] if CONTROL else []), brokers=2) as p:
        create(p, "pay", {**TIERED, "segment.bytes": str(1 << 20), "local.retention.bytes": "1"})
        payer = begin(p.east, "payer")
        add(payer, "pay", ["aborted"])
        write(p.east, "pay", ["x" * 700_000] * 2)
        payer.abort_transaction(30)
        until(lambda: all(local_starts(p, "east", "pay")), "the first segment is freed")
        leader = state(p.east, "pay").leader
        follower = next(replica for replica in state(p.east, "pay").replicas if replica != leader)
        p.act("stop", f"east/{follower}")
        p.act("wipe", f"east/{follower}")
        p.act("start", f"east/{follower}")
        until(lambda: len(state(p.east, "pay").isrs) == 2, "the new follower is in sync")
        p.act("stop", f"east/{leader}")
        log = values(p.east, "pay")
        need("aborted" not in log, "the new leader shows an aborted record as committed")
        need(len(log) == 2, f"the new leader has {len(log)} of 2 records")
        return "the new follower knew the open transaction"


main(check)
