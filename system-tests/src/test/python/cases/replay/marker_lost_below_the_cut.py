"""After a lossless failover, the new writer loses one marker of a commit. Once chosen, it aborts that part as hanging.
`lost` must count its record."""

import os

from books import brief, come_back, fail_over, lost
from lib import main, need, pair, until
from markers import Unmarked
from restores import await_problem
from synchronous import high_watermark, make_synchronous


def check():
    with pair("--combined") as p:
        make_synchronous(p, "never")
        torn = Unmarked(p, "torn", 1)
        torn.commit()
        # It is answered only once the commit's completion has crossed, so nobody sends the marker again.
        need(torn.payer.start() == 0, "inconclusive: the commit was not completed")
        need(fail_over(p, "east")["lossless"], "inconclusive: the failover was not lossless")
        p.act("kill", "west")
        os.truncate(torn.segment("west"), torn.size)
        p.act("start", "west")
        await_problem(p.west, "writer-short", "torn-0")
        p.command("link accept-restore", p.west)
        until(lambda: any(one["kind"] == "hanging" for one in p.command("history", p.west)["events"]), "its abort")
        until(lambda: high_watermark(p.west, "torn") == 2, "the marker")

        come_back(p, "east")
        _, report = lost(p, "west")
        need(report["topics"] == {"torn": 1}, f"lost gives {brief(report)}")
        return "the aborted part is counted"


main(check, mode="async")
