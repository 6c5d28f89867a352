"""The writer loses power, and old commits' markers in topics that allow unclean elections. The standby drops them too, and
the writer cannot write them again, since its coordinator's log is short. The advised failover must keep those commits whole,
abort a transaction that was open, and call nothing lost. REHEARSE=1 asks the same of a rehearsal's clone first."""

import json
import os

from books import lost
from coordinators import ONE_LOG
from lib import expect, main, need, pair, read, twinlog, until, write
from logs import configure, named_in
from markers import Unmarked, reboot, segment
from restores import await_problem
from settling import Payer
from synchronous import await_zero_loss, high_watermark

STATE = "__transaction_state"


def aborted_in(report):
    return [each["topic"] for each in report["aborted_transactions"]]


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(later=1)
        commits = [Unmarked(p, f"paid{version}", version) for version in (1, 2)]
        live = Unmarked(p, "live", 1)
        everyone = [*commits, live]
        for one in everyone:
            configure(p.east, one.name, {"unclean.leader.election.enable": "true"})
        await_zero_loss(p)
        write(p.east, "live", ["lost"])
        for one in commits:
            one.commit()
        until(lambda: not any(one.tears(p.west) for one in commits), "the commits on the standby")
        size = os.path.getsize(segment(p, "east", STATE))
        Payer(p.east, "later", 1, "later").pay()
        until(lambda: read(p.west, "later"), "the later commit on the standby")

        p.act("kill", "east")
        for one in everyone:
            one.lose_marker()
        os.truncate(segment(p, "east", STATE), size)
        os.truncate(segment(p, "east", "later"), 0)
        reboot(p, "east")
        p.act("start", "east")
        await_problem(p.east, "writer-short", STATE, "later-0")
        until(lambda: named_in(p, p.west, "truncation") == {one.name for one in everyone}, "the truncations")
        until(lambda: all(high_watermark(p.west, one.name) == 1 for one in everyone), "the shortened copies")

        if os.environ.get("REHEARSE"):
            clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))["bootstrap_servers"]
            need(not (torn := [tear for one in commits for tear in one.tears(clone)]), f"in the clone: {torn}")
            p.command("rehearsal discard", p.west)

        order = ("failover", p.west, "--depose-live-writer", "--accept-loss")
        foreseen, report = p.command(*order, "--dry-run"), p.command(*order)
        need(not report["lossless"], "inconclusive: it was lossless")
        for one in commits:
            expect(not (tears := one.tears(p.west)), "".join(tears))
        expect(not read(p.west, "live"), "an open transaction was committed")
        expect(aborted_in(foreseen) == aborted_in(report) == ["live"], f"aborted: {aborted_in(foreseen)}, {report}")

        p.command("rejoin", p.east)
        _, gone = lost(p, "west")
        expect(gone["records"] == 0, f"kept records are called lost: {gone}")
        until(lambda: not any(one.tears(p.east) for one in commits), "the commits on the old writer", 20)
        return "the commits are whole"


main(check)
