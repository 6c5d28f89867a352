"""Transactions hang in a partition that their coordinators do not list. A lossless failover aborts them, and no later
commit of their producers takes them in. Offsets that hang are ended too: with a commit where version 2 shows one."""

import json

from coordinators import ONE_LOG
from lib import main, need, pair, read, twinlog, until
from pipelines import stable_offset
from settling import Payer
from synchronous import make_synchronous


def check():
    with pair("--combined", "--set", "transaction.partition.verification.enable=false", *ONE_LOG) as p:
        p.topics(hung=1, added=1)
        make_synchronous(p, "never")
        gone, idle, busy = (Payer(p.east, name, 1, "added") for name in ("gone", "idle", "busy"))
        busy.begin()
        for payer in (idle, busy, gone):
            until(lambda payer=payer: payer.produce("hung", 0) == 0, "a write outside the transaction")
        paid = Payer(p.east, "paid", 2, "added")
        for payer in (idle, paid):
            payer.send_offset("hung", 1)
        # Its next start is answered only once the commit is complete, and has crossed.
        need(paid.pay().start() == 0, "inconclusive: the commit was not completed")
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        need(busy.abort(p.west) == 0, "the open transaction cannot be aborted")
        for payer in (busy, idle):
            payer.move(p.west)
            need(payer.add("hung") == 0, f"{payer.name} cannot begin")
            until(lambda payer=payer: payer.produce("hung", 1) == 0, f"the next write of {payer.name}")
            need(payer.finish(True) == 0, f"{payer.name} cannot commit")
        until(lambda: len(read(p.west, "hung")) >= 2, "readers get past the hanging transactions")
        need(read(p.west, "hung") == ["r1", "r1"], f"committed: {read(p.west, 'hung')}")

        def named():
            events = json.loads(twinlog("history", "--bootstrap-server", p.west))["events"]
            return sum(event["kind"] == "hanging" for event in events)

        for group, is_committed in (("paid", True), ("idle", False)):
            offset = stable_offset(p.west, group, "hung", 120)
            need(offset is not None, f"the offset of {group} stays open")
            need((offset == 1) == is_committed, f"{group} is at {offset}")
        until(lambda: named() == 4, "the history names all three, and the offset")
        return "all were ended"


main(check, mode="async")
