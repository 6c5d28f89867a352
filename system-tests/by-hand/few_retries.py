"""Counts the sends that switchovers fail for Java producers with few retries. None may be stored twice or out of order."""

import time

from lib import Java, expect, main, pair, read, say, until
from synchronous import await_zero_loss

RETRIES = (1, 2, 3, 5, 10, 2**31 - 1)


def numbers(load, outcome, partition):
    return {int(line.split()[2]) for line in list(load.lines) if line.startswith(f"{outcome} {partition} ")}


def check():
    with pair("--combined", rtt_ms=60) as p:
        p.topics(t=len(RETRIES))
        await_zero_loss(p)
        load = Java(p, "load", "FewRetries", p.clients, *map(str, RETRIES))
        until(lambda: len(load.lines) > 1000, "the first writes")
        for new in (p.west, p.east):
            p.command("switchover", new)
            await_zero_loss(p)
            time.sleep(3)
            say("failed so far:", {most: len(numbers(load, "failed", index)) for index, most in enumerate(RETRIES)})
        load.tell("")
        until(lambda: "done" in load.lines, "the last answers")
        for index, most in enumerate(RETRIES):
            log = [int(value) for value in read(p.east, "t", index)]
            expect(log == sorted(set(log)), f"with {most} retries a record is there twice, or out of order")
            expect(numbers(load, "ok", index) <= set(log), f"with {most} retries an acknowledged record is gone")
            expect(most < 10 or not numbers(load, "failed", index), f"with {most} retries a send failed")
        return "each log is in order, and has all that was acknowledged"


main(check)
