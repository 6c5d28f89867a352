"""For cases in which the standby loses power under a plain pipeline."""

import json
import os
import signal
import time

from confluent_kafka import Consumer, Producer

from lib import CONTROL, QUIET, admin, attempt, named, need, pair, read, say, until, write
from logs import commit
from polling import stored

N, PARTS = 400, 40
SYNCED = 35  # Seconds after which the kernel has written a record.
YOUNG = os.environ.get("YOUNG")


def lose_results_with_power():
    with pair() as p:
        p.topics(**{"in": 1, "out": PARTS})
        write(p.clients, "in", named("i", 0, N))
        p.settle()
        commit(p.east, "idle", "in", 7)
        until(lambda: stored(p.west, "idle", "in") == 7, "an earlier commit crosses")
        if YOUNG:
            time.sleep(SYNCED)
        c = Consumer(
            {
                "bootstrap.servers": p.clients,
                "group.id": "g",
                "enable.auto.commit": False,
                "auto.offset.reset": "earliest",
                **QUIET,
            }
        )
        c.subscribe(["in"])
        pr, failed, batch = (
            Producer(
                {
                    "bootstrap.servers": p.clients,
                    "enable.idempotence": True,
                    "linger.ms": 0,
                    "batch.num.messages": 1,
                    **QUIET,
                }
            ),
            [],
            [],
        )
        pr.list_topics("out", 20)
        w = admin(p.west)
        w.list_topics(timeout=20)
        while len(batch) < N:
            batch += [m for m in c.consume(N, 1) if not m.error()]
        if not YOUNG:
            time.sleep(SYNCED)
        for m in batch:
            pr.produce("out", m.value(), partition=m.offset() % PARTS, on_delivery=lambda e, _: e and failed.append(e))
        need(pr.flush(30) == 0 and not failed, "inconclusive: results")
        end = time.time() + 5
        while time.time() < end:
            c.commit(batch[-1], asynchronous=False)
            time.sleep(0.02)  # As a consumer does that commits at each poll.
        say("before the crash the standby has the group at", stored(p.west, "g", "in"))
        for node in ("west/201", "west/291"):
            pid = int(open(f"{p.folder}/{node}/pid").read().split()[0])
            assert p.folder in open(f"/proc/{pid}/cmdline").read()
            os.kill(pid, signal.SIGKILL)
        p.act("kill" if CONTROL else "power-loss", "west")
        c.close()
        p.act("kill", "east")
        p.act("start", "west")
        done = None
        for _ in range(5):
            done = attempt("failover", "--bootstrap-server", p.west, "--json")
            if '"partitions"' in done.stdout:
                break
            time.sleep(2)
        report = json.loads(done.stdout)
        need("partitions" in report, f"inconclusive: {done.stdout}")
        cuts = {e["partition"]: e["cut_offset"] for e in report["partitions"] if e["topic"] == "out"}
        at = stored(p.west, "g", "in")
        say(
            "exit",
            done.returncode,
            "group",
            at,
            "open partitions' cuts",
            cuts,
            "pending",
            report["pending"],
            "rewound",
            report["rewound_groups"],
            "window",
            report.get("loss_window"),
        )
        have = {v for i in cuts for v in read(p.clients, "out", i)}
        gone = [v for n, v in enumerate(read(p.clients, "in")) if n < at and n % PARTS in cuts and v not in have]
        need(
            not gone,
            f"{len(gone)} surviving inputs below the group's offset {at} have no result, in partitions that opened",
        )
        need(stored(p.west, "idle", "in") == 7, "a commit from long before the loss of power is gone")
        return "every committed input has its result"
