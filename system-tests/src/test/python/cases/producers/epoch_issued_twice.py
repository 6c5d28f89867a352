"""A degraded writer loses power, and the end of a coordinator's log, but keeps a dead instance's open record of version 2.
A successor gets the same epoch, and commits elsewhere. The record must not be committed, also once compaction has removed
the decision that shows it to be no part of that commit. Nor may a lossless failover commit it."""

import os

from coordinators import ONE_LOG
from files import batches
from lib import comes_true, main, need, pair, read, until
from logs import configure
from markers import reboot, segment
from nodes import checked
from restores import await_problem
from settling import Payer
from synchronous import await_zero_loss, high_watermark, make_synchronous

STATE = "__transaction_state"


def compact(p):
    def is_compacted():
        Payer(p.east, "roller", 1, "paid")
        records = [one for batch in batches(os.path.dirname(segment(p, "east", STATE))) for one in batch[-1]]
        return sum(key.endswith(b"twice") for _, key, _ in records) == 1

    configure(p.east, STATE, {"segment.ms": "1000", "min.cleanable.dirty.ratio": "0"})
    until(is_compacted, "a compaction")


def check():
    with pair("--combined", *ONE_LOG, "--set", "log.cleaner.backoff.ms=500") as p:
        p.topics(dead=1, paid=1)
        make_synchronous(p, "1s")
        Payer(p.east, "twice", 2, "dead")
        p.lag()
        Payer(p.east, "degrader", 1, "paid").pay().start()
        size = os.path.getsize(segment(p, "east", STATE))
        dead = Payer(p.east, "twice", 2, "dead")
        dead.begin()
        p.act("kill", "east")
        os.truncate(segment(p, "east", STATE), size)
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        need(Payer(p.east, "twice", 2, "paid").pay().epoch == dead.epoch, "inconclusive: it got another epoch")
        await_problem(p.east, "transactions-hanging", "dead-0")

        compact(p)
        p.act("stop", "east")
        p.act("start", "east")
        comes_true(lambda: "transactions-hanging" in str(checked(p.east)[1]) or read(p.east, "dead"))
        need(not read(p.east, "dead"), "after a compaction the writer has committed a dead instance's record")

        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        until(lambda: high_watermark(p.west, "dead") == 2, "a marker")
        need(not read(p.west, "dead"), "the failover has committed a dead instance's record")
        return "it was aborted"


main(check)
