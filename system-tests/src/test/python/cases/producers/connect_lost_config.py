"""A failover loses the connectors that a Connect worker has just added. A worker that starts later must come to serve."""

from lib import main, need, pair, read, until
from logs import extent
from workers import Worker, release

LOOPING = 8


def check():
    with pair("--combined") as p:
        p.topics(kept=1, lost=1)
        release(p, 1)
        first = Worker(p, 0)
        first.add_source("kept")
        until(lambda: read(p.west, "kept"), "the number on the standby")
        p.settle()
        p.lag()
        first.add_source("lost")
        before = extent(p.east, "workers-config")[1]
        p.fail_over()
        need(extent(p.west, "workers-config")[1] < before, "inconclusive: no change was lost")
        until(lambda: first.call("GET", "/health"), "the first worker is back", 120)
        second = Worker(p, 1)

        def joins():
            return second.logged("Successfully joined group")

        until(lambda: joins() > LOOPING or second.logged("Finished starting connectors"), "it loops or serves", 180)
        need(joins() <= LOOPING, "the later worker joins its group again and again")
        return "the later worker serves"


main(check, known="joins its group again and again", race=True, mode="async")
