"""The writer loses one marker of an acknowledged commit, and the standby follows it. A lossless failover must commit that part too."""

import glob
import os

from lib import main, need, pair, read, until
from nodes import nodes
from restores import accept_loss
from settling import Payer
from synchronous import await_zero_loss, high_watermark, make_synchronous


def segment(p, cluster):
    return max(glob.glob(f"{nodes(p, cluster)[0]['log_dir']}/torn-0/*.log"), key=os.path.getsize)


def check():
    with pair() as p:
        p.topics(torn=1, whole=1)
        make_synchronous(p, "1s")
        payer = Payer(p.east, "payer", 1, "torn")
        payer.begin()
        unmarked = os.path.getsize(segment(p, "east"))
        payer.topic = "whole"
        payer.pay()
        # Its next start is answered only once the coordinator has completed the commit.
        need(payer.start() == 0, "inconclusive: the commit was not completed")
        until(lambda: read(p.west, "torn") == ["r0"], "the marker crosses")

        p.act("kill", "east")
        os.truncate(segment(p, "east"), unmarked)
        p.act("start", "east")
        accept_loss(p, "torn-0")
        until(lambda: os.path.getsize(segment(p, "west")) == unmarked, "the standby drops the marker")
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")

        until(lambda: high_watermark(p.west, "torn") == 2, "a marker")
        parts = [read(p.west, topic) for topic in ("torn", "whole")]
        need(parts == [["r0"], ["r0"]], f"the commit is torn: {parts}")
        return "the commit is whole"


main(check)
