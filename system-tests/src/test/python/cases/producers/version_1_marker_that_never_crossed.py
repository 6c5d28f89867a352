"""A degraded writer loses a marker that never crossed. Under version 1 nothing tells which transaction it ended, so a lossless
failover aborts that part of the commit. The history must say so."""

from lib import main, need, pair, until
from markers import Unmarked
from synchronous import await_zero_loss, make_synchronous


def check():
    with pair("--combined") as p:
        make_synchronous(p, "1s")
        unsent = Unmarked(p, "unsent", 1)
        p.lag()
        unsent.commit()
        need(unsent.payer.start() == 0, "inconclusive: the commit was not completed")
        p.act("kill", "east")
        unsent.lose_marker()
        p.act("heal", "east")
        p.act("start", "east")
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        until(lambda: any(one["kind"] == "hanging" for one in p.command("history", p.west)["events"]), "its event")
        unsent.need_whole()
        return "the commit is whole"


main(check, known="the commit of unsent is torn", mode="async")
