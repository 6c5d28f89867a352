"""A leader of the standby is frozen until another has its partition, which the writer compacts meanwhile. It wakes while its
controller is silent, so it compares its old log first. Its successor has every record, so it must report nothing."""

import os
import signal
import time
from pathlib import Path

from books import send
from files import batches
from lib import main, need, pair, until
from logs import create, state
from nodes import nodes, pids
from synchronous import await_zero_loss

PLAIN = {"enable.idempotence": False}  # Compaction keeps each known producer's last batch.
COMPACTED = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.01"}


def compacts_past(p, offset):
    send(p.east, "table", [{"key": "key", "value": "value"}], **PLAIN)
    folders = [Path(node["log_dir"], "table-0") for node in nodes(p, "east")]
    return all(next(batches(folder), [0])[0] > offset for folder in folders)


def check():
    with pair("--mode", "sync", "--set", "log.cleaner.backoff.ms=500", brokers=2) as p:
        create(p, "table", COMPACTED)
        send(p.east, "table", [{"key": "key", "value": "value"}], **PLAIN)
        await_zero_loss(p)
        leader, (*brokers, controller) = state(p.west, "table").leader, pids(p, "west")
        sleeper = dict(zip((node["id"] for node in nodes(p, "west")), brokers))[leader]
        (awake,) = (f"127.0.0.1:{node['ports']['DIRECT']}" for node in nodes(p, "west") if node["id"] != leader)
        try:
            os.kill(sleeper, signal.SIGSTOP)
            # Answers to its waiting fetches carry the first of these.
            for _ in range(20):
                compacts_past(p, 0)
            until(lambda: compacts_past(p, 22), "the writer's compaction", 120)
            os.kill(controller, signal.SIGSTOP)
            os.kill(sleeper, signal.SIGCONT)
            time.sleep(3)
        finally:
            for pid in (sleeper, controller):
                os.kill(pid, signal.SIGCONT)
        until(lambda: len(state(awake, "table").isrs) == 2, "the woken replica in sync")
        await_zero_loss(p)
        events = p.command("history", p.west)["events"]
        told = [one["summary"] for one in events if one["kind"] == "recopy" or "drops records" in one["summary"]]
        need(not told, f"history says of a whole partition: {told}")
        return "the woken leader reported nothing"


main(check)
