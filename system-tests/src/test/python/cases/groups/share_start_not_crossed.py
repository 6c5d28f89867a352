"""A `latest` share group begins while the line is cut, and is busy at the failover. It must get what is then written to the
new writer. CONTROL=1 lets it begin before the cut."""

import time

from lib import CONTROL, Java, main, missing, named, need, pair, until, write
from polling import finish


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        p.settle()
        if not CONTROL:
            p.lag()
        reader = Java(p, "share", "ShareReader", p.clients, "t")
        until(lambda: write(p.east, "t", ["hello"]) or time.sleep(1) or "hello" in reader.lines, "it reads", 180)
        if CONTROL:
            time.sleep(3)
            p.settle()
            p.lag()
        reader.tell("hold")
        until(lambda: "holding" in reader.lines, "it is busy")
        # It answers the fetch under way, so that the next is sent only after "go".
        write(p.east, "t", ["lost"])
        p.fail_over()

        new = named("new", 0, 100)
        write(p.west, "t", new)
        reader.tell("go")
        finish(p.west, "t", [reader.lines])
        gone = missing(new, reader.lines)
        need(not gone, f"of the records written after the failover, {gone}")
        return "nothing skipped"


main(check, known=r"of the records written after the failover, \d+ of 100 skipped \(new0\.", race=True)
