"""A standby's broker dies as a lossless failover begins, with some coordinators and shadows. Each producer has one commit that was
only just acknowledged, or an open transaction. The first must be whole and the second aborted, and the history must name the second."""

import json
import os
import signal
import threading

from latecomers import IDS, PARTITIONS, begin, kill_at_the_seal
from lib import attempt, main, need, pair, read, twinlog, until
from nodes import nodes, pids
from synchronous import make_synchronous


def check():
    with pair(brokers=3, rtt_ms=100) as p:
        p.topics(pay=len(PARTITIONS))
        make_synchronous(p, "never")
        decided = [f"decided-{name}" for name in IDS]
        producers = [begin(p, name) for name in (*decided, *IDS)]
        commits = [threading.Thread(target=each.commit_transaction, args=(60,)) for each in producers[: len(IDS)]]
        writers, west, driver = pids(p, "east"), nodes(p, "west"), p.west.split(",")[0]
        for thread in commits:
            thread.start()
        for thread in commits:
            thread.join()
        for pid in writers:
            os.kill(pid, signal.SIGKILL)
        p.act("kill", "east")
        strike = threading.Thread(target=kill_at_the_seal, args=(west[0], west[2]), daemon=True)
        strike.start()
        said = attempt("failover", "--bootstrap-server", driver, "--json").stdout
        need(json.loads(said).get("lossless"), f"inconclusive: {said[:300]}")
        strike.join(10)
        need(not strike.is_alive(), "inconclusive: no broker was killed")

        for partition in PARTITIONS:
            until(lambda at=partition: sorted(read(driver, "pay", at)) == decided, f"the commits in {partition}", 120)

        def aborted():
            history = json.loads(twinlog("history", "--bootstrap-server", driver))
            reports = [event["report"] for event in history["events"] if event["kind"] == "failover"]
            return sum(len(report["aborted_transactions"]) for report in reports)

        until(lambda: aborted() >= len(IDS) * len(PARTITIONS), "the history names every open transaction", 120)
        need(aborted() == len(IDS) * len(PARTITIONS), "the history calls a commit aborted")
        return "each coordinator ended its own"


main(check, mode="async")
