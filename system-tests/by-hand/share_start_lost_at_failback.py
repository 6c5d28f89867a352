"""A share group began behind a cut line. Its busy member returns to the new writer, and dies there. After a prompt failback
its successor must skip nothing. CONTROL=1: the failback comes a minute later."""

import time

from lib import CONTROL, Java, main, missing, named, need, pair, until, write
from polling import finish


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("before", 0, 10))
        p.settle()
        p.lag()
        reader = Java(p, "reader", "ShareReader", p.clients, "t")
        finish(p.east, "t", [reader.lines])
        reader.tell("hold")
        until(lambda: "holding" in reader.lines, "it is busy")
        write(p.east, "t", ["fetched"])
        time.sleep(3)
        p.fail_over()
        new = named("new", 0, 100)
        write(p.west, "t", new)
        time.sleep(15)
        reader.process.kill()
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        time.sleep(60 * CONTROL)
        p.command("switchover", p.east)
        successor = Java(p, "successor", "ShareReader", p.clients, "t")
        finish(p.east, "t", [successor.lines])
        need(not (gone := missing(new, reader.lines + successor.lines)), gone)
        return "nothing skipped"


main(check, mode="async")
