"""An exactly-once Connect source is idle at a failover that its worker could follow at once. It must go on by itself.
So should that of a second Connect cluster, whose worker has a client ID of its own."""

import time

from lib import main, named, need, pair, read, until
from workers import STORES, Worker, release

EXACTLY_ONCE = {"exactly.once.source.support": "enabled"}
RENAMED = {"client.id": "own", "group.id": "own", **{f"{store}.storage.topic": f"own-{store}" for store in STORES}}


def check():
    with pair("--combined") as p:
        p.topics(numbers=1, others=1)
        release(p, 100)
        worker, renamed = Worker(p, 0, **EXACTLY_ONCE), Worker(p, 1, **EXACTLY_ONCE, **RENAMED)
        worker.add_source("numbers")
        renamed.add_source("others")
        until(lambda: len(read(p.west, "numbers") + read(p.west, "others")) == 200, "the first numbers on the standby")
        p.settle()
        p.command("failover", p.west, "--depose-live-writer")
        # The worker is at rest on the new writer by then.
        time.sleep(10)
        release(p, 200)
        end = time.monotonic() + 60
        for topic, its in ("numbers", worker), ("others", renamed):
            while len(log := read(p.west, topic)) < 200:
                need(time.monotonic() < end, f"{topic} has {len(log)} of 200, and the task is {its.state(topic)}")
                time.sleep(1)
            need(log == named("", 0, 200), f"{topic} has {log}")
        return "it went on, and wrote each number once"


main(check, mode="async")
