"""A failover is judged lossless, and the standby's only broker dies before the link opens. It comes back on an old disk,
without acknowledged records. The copy must stay closed until the operator opens it, and the report must not say lossless."""

import os
import signal

from lib import main, named, need, pair, read, until, write
from logs import await_marks, configure
from nodes import Log, acknowledged, begin, pids
from restores import await_problem
from synchronous import await_zero_loss


def reports(p):
    return [event["report"] for event in p.command("history", p.west)["events"] if event["kind"] == "failover"]


def check():
    with pair("--mode", "sync") as p:
        p.topics(t=1)
        await_zero_loss(p)
        await_marks(p.east, p.west, ["t"])
        p.act("backup", "west/201")
        write(p.east, "t", named("later", 0, 10))
        await_zero_loss(p)

        log, broker = Log(p, "west"), pids(p, "west")[0]
        # The living writer's lease keeps the link from opening for 4 s.
        failover = begin("failover", "--depose-live-writer", "--bootstrap-server", p.west)
        try:
            log.wait_for("phase=PROMOTING")
            os.kill(broker, signal.SIGKILL)
        finally:
            failover.kill()
        p.act("restore", "west/201")
        p.act("start", "west/201")

        until(lambda: p.command("status", p.west)["role"] == "writer" and reports(p), "the link opens", 90)
        need(reports(p)[0]["pending"] == ["t-0"], f"the short copy was opened: {reports(p)}")
        until(lambda: not reports(p)[0]["lossless"], "the report takes its verdict back")
        await_problem(p.west, "cut-stuck", "t-0")
        need(not acknowledged(p.west, "t", 2), "the short copy took a write")

        configure(p.west, "t", {"unclean.leader.election.enable": "true"})
        write(p.west, "t", ["opened"])
        need(read(p.west, "t") == ["marked", "opened"], "the opened copy has other records")
        until(lambda: not reports(p)[0]["pending"], "the report has the late cut")
        need(not reports(p)[0]["lossless"], "the late cut calls the failover lossless again")
        return "the copy stayed closed until the order, and the failover is not called lossless"


main(check)
