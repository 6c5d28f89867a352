"""Exactly-once Connect sources have transactions open at a lossless failover, whose old writer stays up. Each must go on by
itself: on a default worker, and on one with a client ID of its own and slower heartbeats."""

import time

from lib import main, named, need, pair, read, until
from synchronous import await_zero_loss, is_stored
from workers import STORES, Worker, release

EXACTLY_ONCE = {"exactly.once.source.support": "enabled"}
RENAMED = {"client.id": "own", "group.id": "own", **{f"{store}.storage.topic": f"own-{store}" for store in STORES}}
SLOW = {"heartbeat.interval.ms": 9000, "session.timeout.ms": 30000}


def check():
    with pair("--combined") as p:
        p.topics(numbers=1, others=1)
        release(p, 100)
        workers = {"numbers": Worker(p, 0, **EXACTLY_ONCE), "others": Worker(p, 1, **EXACTLY_ONCE, **RENAMED, **SLOW)}
        for topic, worker in workers.items():
            worker.add_source(topic, **{"transaction.boundary": "connector"})
        until(lambda: all(len(read(p.west, topic)) == 100 for topic in workers), "the first numbers on the standby")
        await_zero_loss(p)
        release(p, 150)
        until(lambda: all(is_stored(p, topic, b"149", "west") for topic in workers), "open transactions")
        need(p.command("failover", p.west, "--depose-live-writer")["lossless"], "inconclusive: it was lossy")
        # The workers are at rest on the new writer by then.
        time.sleep(10)
        release(p, 200)
        end = time.monotonic() + 120
        while short := [topic for topic in workers if len(read(p.west, topic)) < 200]:
            need(time.monotonic() < end, ", ".join(f"the task of {t} is {workers[t].state(t)}" for t in short))
            time.sleep(2)
        for topic in workers:
            need((log := read(p.west, topic)) == named("", 0, 200), f"{topic} has {log}")
        return "both went on, and wrote each number once"


main(check)
