"""An exactly-once Connect source is idle at a failover that its worker could follow at once. It must go on by itself."""

import time

from lib import main, named, need, pair, read, until
from workers import Worker, release


def check():
    with pair("--combined") as p:
        p.topics(numbers=1)
        release(p, 100)
        worker = Worker(p, 0, **{"exactly.once.source.support": "enabled"})
        worker.add_source("numbers")
        until(lambda: len(read(p.west, "numbers")) == 100, "the first numbers on the standby")
        p.settle()
        p.command("failover", p.west, "--depose-live-writer")
        # The worker is at rest on the new writer by then.
        time.sleep(10)
        release(p, 200)
        end = time.monotonic() + 30
        while len(log := read(p.west, "numbers")) < 200:
            need(time.monotonic() < end, f"{len(log)} of 200 are written, and the task is {worker.state('numbers')}")
            time.sleep(1)
        need(log == named("", 0, 200), f"the log has {log}")
        return "it went on, and wrote each number once"


main(check, known="of 200 are written", race=True)
