"""A Java consumer with assign() is paused below the cut through a failover, the rejoin and the switch back. Its idle connection
closes every 8 s. It must get every new record. Run it with src/test/python/cases/run."""

import os
import time

from lib import Java, main, missing, named, need, pair, until, write


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("kept", 0, 499))
        p.settle()
        p.lag()
        write(p.east, "t", named("lost", 0, 600))
        os.environ["PAUSE_AT"] = "kept"
        java = Java(
            p, "java", "Pauser", p.clients, "t", "assign", "max.poll.records=100", "connections.max.idle.ms=8000"
        )
        until(lambda: len(java.lines) > 50, "records", 120)
        p.fail_over()
        new = named("new", 0, 1000)
        write(p.west, "t", new)
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        p.command("switchover", p.east)
        time.sleep(45)
        java.tell("go")
        until(lambda: "0 new999" in java.lines, "the end", 120)
        skipped = missing(new, [line[2:] for line in java.lines])
        need(not skipped, skipped)
        return "nothing skipped"


main(check, mode="async")
