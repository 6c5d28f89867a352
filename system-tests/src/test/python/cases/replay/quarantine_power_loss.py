"""East is stopped in order, so 2,000 payments that never crossed are safe on its disk. It rejoins, and then its power
fails. The quarantine must still hold them.

CONTROL=1 kills east instead.
"""

import os
import time

from books import come_back, create, send, settle, stop_mirroring
from lib import CONTROL, attempt, main, need, pair, until

PARTITIONS = 20

# The sandbox takes what a node has synced from this checkpoint, which Kafka writes once a minute by default.
CHECKPOINTS = ["--set", "log.flush.offset.checkpoint.interval.ms=200", "--set", "log.initial.task.delay.ms=200"]


def export(p):
    done = attempt("quarantine", "export", "--bootstrap-server", p.east)
    return done.stdout.splitlines(), done.stderr.strip()


def check():
    with pair(*CHECKPOINTS) as p:
        create(p, "pay", PARTITIONS)
        settle(p, "west")
        stop_mirroring(p, "east")
        send(p.east, "pay", [{"value": f"p{i}", "partition": i % PARTITIONS} for i in range(2000)])
        p.act("stop", "east")
        p.command("failover", p.west)
        come_back(p, "east")
        before, _ = export(p)
        need(len(before) == 2000, f"inconclusive: the quarantine has {len(before)} records")
        checkpoint = p.layout["clusters"]["east"]["brokers"][0]["dir"] + "/data/recovery-point-offset-checkpoint"
        saved = time.time()
        until(lambda: os.path.getmtime(checkpoint) > saved + 0.5, "a checkpoint")
        p.act("kill" if CONTROL else "power-loss", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        after, error = export(p)
        need(after == before, f"of 2000 quarantined records {len(after)} are left: {error}")
        return "all 2000 are still in quarantine"


main(check, mode="async")
