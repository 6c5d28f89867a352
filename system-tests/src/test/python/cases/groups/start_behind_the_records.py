"""The offsets log has a backlog while two `latest` groups begin, so their starts do not cross. Later records do. After the
failover each member must get those, and none from long before it began. Three members with `by_duration`, of which
two began before the backlog, must go back to no later a record than their first. Two that search for a fixed time
as they return must be told the truth. The standby is restarted before the failover. NO_RESTART=1 leaves it running."""

import os
import time

from confluent_kafka import Producer

from backlogs import begin_behind_a_backlog, make_a_backlog, read_again
from lib import QUIET, Java, attempt, main, missing, named, need, pair, read, until, write

# The last one's name is a stream thread's, whose search is its reset.
SEARCHERS = [("search-classic", "classic"), ("search-consumer", "consumer"), ("app-StreamThread-1-consumer", "classic")]
RUNGS = 1200


def write_a_ladder(p):
    """Its timestamps leave the last hour one by one, in the next ten minutes. Returns the middle rung's."""
    producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
    first = int(time.time() - 3600) * 1000
    for rung in range(RUNGS):
        producer.produce("ladder", str(rung), timestamp=first + 500 * rung)
    need(producer.flush(60) == 0, "inconclusive: the ladder was not written")
    return first + 500 * (RUNGS // 2)


def climber(p, group, protocol):
    """It is static, so the failover dismisses it. Returns once it has read to the top."""
    settings = ("auto.offset.reset=by_duration:PT1H", "enable.auto.commit=false", "group.instance.id=one")
    java = Java(p, group, "Reader", p.clients, "ladder", f"group.id={group}", f"group.protocol={protocol}", *settings)
    until(lambda: climbs(java), f"{group} reads the ladder", 120)
    return java


def climbs(java):
    """The first rung of each pass that has reached the top."""
    rungs = [RUNGS - 1] + [int(line) for line in java.lines if line.isdigit()]
    return [rung for below, rung in zip(rungs, rungs[1:]) if below == RUNGS - 1][: rungs.count(RUNGS - 1) - 1]


def check():
    with pair("--combined") as p:
        p.topics(t=1, filler=50, ladder=1)
        old, kept = named("old", 0, 20), named("kept", 0, 50)
        write(p.east, "t", old)
        middle = str(write_a_ladder(p))
        searchers = [Java(p, name, "Searcher", p.clients, "ladder", each, middle, name) for name, each in SEARCHERS]
        until(lambda: read(p.west, "t") == old, "the old records on the standby")
        climbers = {"early": climber(p, "early", "classic"), "modern": climber(p, "modern", "consumer")}
        until(lambda: all(java.lines for java in searchers), "the first searches", 120)
        p.settle()
        make_a_backlog(p)
        climbers["s"] = climber(p, "s", "classic")
        members = begin_behind_a_backlog(p, kept)
        p.act("kill", "east")
        if not os.environ.get("NO_RESTART"):
            p.act("stop", "west")
            p.act("start", "west")
        until(lambda: attempt("failover", "--dry-run", "--bootstrap-server", p.west).returncode == 0, "west", 120)
        p.command("failover", p.west)
        again = read_again(p, members)
        wrong = {group: gone for group, seen in again.items() if (gone := missing(kept, seen))}
        need(not wrong, wrong)
        early = [group for group, seen in again.items() if set(old) & set(seen)]
        need(not early, f"{early} got records from before they began")
        until(lambda: all(len(climbs(java)) > 1 for java in climbers.values()), "the ladder is read again", 120)
        skipped = {group: rungs for group, java in climbers.items() if (rungs := climbs(java))[1] > rungs[0]}
        need(not skipped, f"by_duration began at these rungs, before and after: {skipped}")
        until(lambda: all(len(java.lines) > 1 for java in searchers), "the searches are made again", 120)
        *found, thread = [java.lines for java in searchers]
        need(int(thread[1]) < int(thread[0]), f"a stream thread was not led back: {thread}")
        need(all(set(lines) == {str(RUNGS // 2)} for lines in found), f"one timestamp gave these offsets: {found}")
        return "each got all that came after it began"


main(check, mode="async")
