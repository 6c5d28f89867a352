"""An old writer "expires nothing until it has rejoined, however long that takes" (docs/mirroring.md). Its transactional IDs?

East loses committed transactions, comes back, and is rejoined only after `transactional.id.expiration.ms` (7 days; here 20 s).
A replay must put them back. CONTROL=1 leaves the default. Run it with src/test/python/cases/run.
"""

import time

from books import answer, brief, create, fail_over, lost, replay_args, settle, stop_mirroring, values
from lib import CONTROL, main, named, need, pair, say
from txns import Txns

SHORT = [
    "--set",
    "transactional.id.expiration.ms=20000",
    "--set",
    "transaction.remove.expired.transaction.cleanup.interval.ms=2000",
]


def check():
    with pair(*([] if CONTROL else SHORT)) as p:
        create(p, "pay")
        java = Txns(p)
        settle(p, "west")
        stop_mirroring(p, "east")
        java.must("a init teller")
        for payment in named("p", 0, 5):
            need(java.run("a", "pay", payment) == "committed", "inconclusive: a commit failed")
        fail_over(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        time.sleep(25)
        p.command("rejoin", p.east)
        code, report = lost(p, "west")
        say("lost:", code, brief(report), report["transactions"])
        code, done = answer(*replay_args(p, "east", "west", "--all", "--transactions", "committed"))
        back = values(p.west, "pay")
        need(back == named("p", 0, 5), f"the replay exits {code}, puts back {back}, and says {done['left_out'][:1]}")
        return "the commits are put back"


main(check)
