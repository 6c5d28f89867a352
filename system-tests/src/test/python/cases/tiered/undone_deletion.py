"""A replica crashed after a deletion that no other heard of, so its start is 0 again and its epochs are cut off. The case
leaves its files so. The others go on serving those records, and so must it once it is elected.
"""

from pathlib import Path

from books import values
from lib import main, named, need, pair, until, write
from logs import create, state
from tiers import FREED, TIERED, await_freed

RECORDS = named("record", 0, 20)


def check():
    with pair("--tiered", "east", "--mode", "async", brokers=2) as p:
        create(p, "pay", {**TIERED, **FREED})
        write(p.east, "pay", RECORDS)
        await_freed(p, "east", "pay")
        leader = state(p.east, "pay").leader
        crashed = next(replica for replica in state(p.east, "pay").replicas if replica != leader)
        p.act("stop", f"east/{crashed}")
        epochs = Path(p.folder, "east", str(crashed), "data", "pay-0", "leader-epoch-checkpoint")
        whole = epochs.read_text()
        need(" 0\n" in whole, "inconclusive: no epoch begins at 0")
        epochs.write_text(whole.replace(" 0\n", " 10\n"))
        p.act("start", f"east/{crashed}")
        until(lambda: len(state(p.east, "pay").isrs) == 2, "the follower is in sync")
        until(lambda: " 0\n" in epochs.read_text(), "the follower has its first epochs again")
        p.act("stop", f"east/{leader}")
        log = values(p.east, "pay")
        need(log == RECORDS, f"the new leader has {len(log)} of {len(RECORDS)} records")
        return "the deletion stayed undone"


main(check)
