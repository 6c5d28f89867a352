"""A Java consumer waits at the end of two partitions. Records come in both, which a failover will lose. It pauses after its
next poll, so one partition's buffer is begun and the other's is not. It must get every new record. CONTROL=1 gives it an
earlier record of each, so that its positions have epochs. LATE=1 keeps it paused for five minutes, and is expected to
fail. Run it with src/test/python/cases/run."""

import os
import time

from lib import CONTROL, Java, main, missing, named, need, pair, until, write

LATE = os.environ.get("LATE")


def write_both(servers, values):
    for partition in (0, 1):
        write(servers, "t", values, partition)


def check():
    with pair("--combined") as p:
        p.topics(t=2)
        write_both(p.east, named("old", 0, 800))
        java = Java(p, "java", "Pauser", p.clients, "t", "assign", "auto.offset.reset=latest")
        until(lambda: "ready" in java.lines, "its positions", 180)
        if CONTROL:
            write_both(p.east, ["kept"])
        p.settle()
        p.lag()
        java.tell("hold")
        until(lambda: "holding" in java.lines, "it is busy")
        # Its last fetch comes back empty.
        time.sleep(1)
        write_both(p.east, named("lost", 0, 600))
        java.tell("poll")
        until(lambda: any("lost" in line for line in java.lines), "lost records")
        p.fail_over()
        new = named("new", 0, 1000)
        write_both(p.west, new)
        # Long enough to find the new writer.
        time.sleep(310 if LATE else 25)
        java.tell("go")
        until(lambda: all(f"{partition} new999" in java.lines for partition in "01"), "the end", 120)
        wrong = [missing([f"{partition} {value}" for value in new], java.lines) for partition in "01"]
        need(not any(wrong), wrong)
        return "nothing skipped"


main(check, known=LATE and "600 of 1000 skipped", mode="async")
