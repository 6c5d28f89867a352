"""The writer loses one marker of each of three acknowledged commits, and the standby follows it. A lossless failover must commit
those parts too: also if the producer has its next transaction open, and under version 2 if the marker never crossed."""

from books import come_back, lost
from lib import main, need, pair, read, until
from markers import Unmarked
from restores import accept_loss
from synchronous import await_zero_loss, make_synchronous


def aborted_in(p):
    reports = [event["report"] for event in p.command("history", p.west)["events"] if event["kind"] == "failover"]
    return [each["topic"] for report in reports for each in report["aborted_transactions"]]


def check():
    with pair() as p:
        p.topics(later=1)
        make_synchronous(p, "1s")
        idle, busy, unsent = Unmarked(p, "idle", 1), Unmarked(p, "busy", 1), Unmarked(p, "unsent", 2)
        idle.commit()
        # Its next start is answered only once the coordinator has completed the commit.
        need(idle.payer.start() == 0, "inconclusive: the commit was not completed")
        busy.commit()
        busy.go_on("later")
        until(lambda: read(p.west, "idle") == read(p.west, "busy") == ["r0"], "two markers cross")
        p.lag()
        unsent.commit()
        unsent.go_on("later")

        p.act("kill", "east")
        for one in (idle, busy, unsent):
            one.lose_marker()
        p.act("heal", "east")
        p.act("start", "east")
        accept_loss(p, "idle-0", "busy-0")
        until(lambda: idle.lacks_marker("west") and busy.lacks_marker("west"), "the standby drops the markers")
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        for one in (idle, busy, unsent):
            one.need_whole()
        # A slow coordinator's answers join the report after the opening.
        until(lambda: aborted_in(p) == ["later", "later"], "a report of the two later transactions alone")
        come_back(p, "east")
        _, saved = lost(p, "west")
        need(saved["unacknowledged"] == 2, f"the quarantine has more than the two aborted records: {saved}")
        return "the commits are whole"


main(check, mode="async")
