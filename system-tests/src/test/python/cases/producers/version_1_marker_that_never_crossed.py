"""A degraded writer loses power, and a marker that never crossed. Under version 1 nothing tells which transaction it ended, so a
lossless failover aborts that part of the commit. The history must say so."""

from coordinators import ONE_LOG
from lib import main, need, pair, until
from markers import Unmarked, reboot
from synchronous import await_zero_loss, high_watermark, make_synchronous


def check():
    with pair("--combined", *ONE_LOG) as p:
        make_synchronous(p, "1s")
        unsent = Unmarked(p, "unsent", 1)
        p.lag()
        unsent.commit()
        need(unsent.payer.start() == 0, "inconclusive: the commit was not completed")
        p.act("kill", "east")
        unsent.lose_marker()
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        until(lambda: any(one["kind"] == "hanging" for one in p.command("history", p.west)["events"]), "its event")
        until(lambda: high_watermark(p.west, "unsent") == 2, "a marker")
        tears = unsent.tears(p.west)
        need(not tears, "".join(tears))
        return "the commit is whole"


main(check, known="the commit of unsent is torn")
