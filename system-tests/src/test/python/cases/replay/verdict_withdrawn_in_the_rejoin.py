"""A failover is judged lossless, and a partition's only replica loses power before its cut. It returns short only after the
rejoin has begun, and the operator opens it. `lost` must give no complete zero meanwhile, and must then count the records."""

import os
import signal
import time

from confluent_kafka.admin import NewTopic

from books import brief, lost, replay
from files import lose_tail
from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import configure, state
from nodes import Log, begin, nodes, pids
from synchronous import await_zero_loss


def verdict(p):
    return next((one["report"] for one in p.command("history", p.west)["events"] if one["kind"] == "failover"), {})


def check():
    with pair("--mode", "sync", brokers=3) as p:
        p.topics(other=3)
        create_topic(admin(p.east), NewTopic("pay", 1, replica_assignment=[[103]], config={"min.insync.replicas": "1"}))
        write(p.east, "pay", named("p", 0, 20), **{"batch.num.messages": 1})
        await_zero_loss(p)
        need(state(p.west, "pay").replicas == [203], "inconclusive: the copy is not on its source's twin")

        log, holder = Log(p, "west"), pids(p, "west")[2]
        failover = begin("failover", "--depose-live-writer", "--bootstrap-server", p.west)
        try:
            log.wait_for("phase=PROMOTING")
            os.kill(holder, signal.SIGKILL)
            # The next driver cuts again, so that a quick answer of the holder does not count.
            os.kill(pids(p, "west")[0], signal.SIGKILL)
        finally:
            failover.kill()
        lose_tail(f"{nodes(p, 'west')[2]['log_dir']}/pay-0", 0)
        p.act("power-loss", "west/203")
        p.act("start", "west/201")
        until(lambda: verdict(p), "the failover's report", 90)
        need(verdict(p)["lossless"] and verdict(p)["pending"][-1:] == ["pay-0"], f"inconclusive: {verdict(p)}")
        early = lost(p, "west")

        rejoin = begin("rejoin", "--bootstrap-server", p.east)
        until(lambda: p.command("status", p.east)["role"] == "standby", "the rejoin begins")
        time.sleep(3)  # Each of its brokers asks for the verdict once a second.
        p.act("start", "west/203")
        until(lambda: not verdict(p)["lossless"], "the verdict is withdrawn")
        configure(p.west, "pay", {"unclean.leader.election.enable": "true"})
        need(rejoin.wait(120) == 0, "inconclusive: the rejoin failed")

        _, report = lost(p, "west")
        need(
            (report["records"], report["lossless"]) == (20, False),
            f"20 records are gone, but lost gives {brief(report)}",
        )
        need(early[0] == 1, f"before the last cut, lost gave {brief(early[1])}")
        outcome = replay(p, "east", "west", "--all")
        need(read(p.west, "pay") == named("p", 0, 20), f"the replay gives {outcome}")
        return "the records are counted and written again"


main(check)
