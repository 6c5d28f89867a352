"""An exactly-once Connect source is idle at a failover that its worker could follow at once. It must go on by itself.
So should that of a second Connect cluster, whose worker has a client ID of its own."""

import time

from lib import main, named, need, pair, read, until
from workers import STORES, Worker, release

EXACTLY_ONCE = {"exactly.once.source.support": "enabled"}
RENAMED = {"client.id": "own", "group.id": "own", **{f"{store}.storage.topic": f"own-{store}" for store in STORES}}
FOUND = "Discovered group coordinator"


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
        looks = worker.logged(FOUND)
        release(p, 200)
        end = time.monotonic() + 60
        while len(log := read(p.west, "numbers")) < 200:
            late = time.monotonic() > end
            need(not late or worker.logged(FOUND) - looks < 3, "the worker kept finding its hidden coordinator")
            need(not late, f"{len(log)} of 200 are written, and the task is {worker.state('numbers')}")
            time.sleep(1)
        need(log == named("", 0, 200), f"the log has {log}")
        others = read(p.west, "others")
        need(others == named("", 0, max(100, len(others))), f"the renamed worker's log has {others}")
        need(len(others) == 200, f"the renamed worker's task is {renamed.state('others')}")
        return "it went on, and wrote each number once"


main(check, known="the renamed worker's task|kept finding its hidden coordinator", race=True, mode="async")
