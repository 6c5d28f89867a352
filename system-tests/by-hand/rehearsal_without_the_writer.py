"""The writer dies just after an offset commit, and a rehearsal follows. The clone should have that commit, as
a failover does. It has not, so its report must say so."""

import json

from deleting import plain_failover, send_signal
from lib import committed, main, named, need, pair, patiently, twinlog, until, write
from linking import commit
from nodes import nodes
from synchronous import await_zero_loss


def check():
    with pair("--combined", rtt_ms=300) as p:
        p.topics(pay=1)
        write(p.east, "pay", named("p", 0, 100))
        patiently(lambda: commit(p.east, "billing", "pay", 10))
        until(lambda: committed(p.west, "billing", "pay") == 10, "the first commit on the standby")
        await_zero_loss(p)
        commit(p.east, "billing", "pay", 20)
        send_signal(nodes(p, "east"))
        report = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))
        cloned = committed(report["bootstrap_servers"], "billing", "pay")
        p.command("rehearsal discard", p.west)
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        need(committed(p.west, "billing", "pay") == 20, "the failover lost the commit")
        need(cloned == 20 or "last confirmed commits" in str(report["left_out"]), f"the report is silent: {report}")
        need(cloned == 20, f"the clone has offset {cloned} for 20")
        return "the clone has the last commit"


main(check, known="the clone has offset 10", race=True)
