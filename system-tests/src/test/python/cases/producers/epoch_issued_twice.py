"""A degraded writer loses power, and the end of a coordinator's log, but keeps two dead instances' open records of version 2.
One's successor must get another identity. The other's predecessor takes its next epoch itself, and so gets the same one. Both
commit elsewhere, the first after a further election. The records must not be committed, also once compaction has removed
the decision that shows them to be no part of those commits. Nor may a lossless failover commit them."""

import os
import struct

from coordinators import ONE_LOG
from files import batches
from lib import comes_true, main, need, pair, read, until
from logs import configure
from markers import reboot, segment
from nodes import checked
from restores import await_problem
from settling import Payer
from synchronous import await_zero_loss, high_watermark, make_synchronous
from wire import compact

STATE = "__transaction_state"


def compact_the_log(p):
    def is_compacted():
        Payer(p.east, "roller", 1, "paid")
        records = [one for batch in batches(os.path.dirname(segment(p, "east", STATE))) for one in batch[-1]]
        return sum(key.endswith(b"twice") for _, key, _ in records) == 1

    configure(p.east, STATE, {"segment.ms": "1000", "min.cleanable.dirty.ratio": "0"})
    until(is_compacted, "a compaction")


def take_next_epoch(payer):
    body = b"\0" + compact(payer.name) + struct.pack(">iqh", 600_000, payer.producer_id, payer.epoch) + b"\0"
    need(payer.coordinate(22, 3, body, 5) == 0, "inconclusive: the predecessor is fenced")
    payer.producer_id, payer.epoch = struct.unpack_from(">qh", payer.answer, 7)
    payer.topic = "paid"
    return payer


def check():
    with pair("--combined", *ONE_LOG, "--set", "log.cleaner.backoff.ms=500") as p:
        p.topics(dead=1, paid=1)
        make_synchronous(p, "1s")
        earlier = Payer(p.east, "twice", 2, "dead")
        Payer(p.east, "anew", 2, "dead")
        p.lag()
        Payer(p.east, "degrader", 1, "paid").pay().start()
        size = os.path.getsize(segment(p, "east", STATE))
        dead = Payer(p.east, "twice", 2, "dead")
        dead.begin()
        Payer(p.east, "anew", 2, "dead").begin()
        p.act("kill", "east")
        os.truncate(segment(p, "east", STATE), size)
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        successor = Payer(p.east, "anew", 2, "paid")
        need(take_next_epoch(earlier).pay().epoch == dead.epoch, "inconclusive: it got another epoch")
        await_problem(p.east, "transactions-hanging", "dead-0")

        compact_the_log(p)
        p.act("stop", "east")
        p.act("start", "east")
        successor.pay()
        comes_true(lambda: "transactions-hanging" in str(checked(p.east)[1]) or read(p.east, "dead"))
        need(not read(p.east, "dead"), "after a compaction the writer has committed a dead instance's record")

        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        until(lambda: high_watermark(p.west, "dead") == 4, "the markers")
        need(not read(p.west, "dead"), "the failover has committed a dead instance's record")
        return "it was aborted"


main(check)
