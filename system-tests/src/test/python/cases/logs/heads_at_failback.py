"""The old writer deletes records behind a cut line, and a failover undoes that. One of its brokers then misses the rejoin.
After a planned switchover back, every replica must lead with all that the other cluster served.

`emptied` loses all of its records, `trimmed` some below the cut, and `passed` some beyond it.
At a second failover the new writer deletes `trimmed` past its cut, which the old one must not report as its own loss.
"""

from lib import main, named, need, pair, read, until, write
from logs import await_ready, extent, named_in, state, trim

DELETED_BELOW = {"emptied": 150, "trimmed": 60, "passed": 120}
PARTITIONS = [(topic, n) for topic in DELETED_BELOW for n in range(3)]


def fill(servers, prefix, count):
    for topic, n in PARTITIONS:
        write(servers, topic, named(prefix, 0, count), n, **{"batch.num.messages": 5})


def fail_over_and_delete_past_the_cut(p):
    write(p.east, "trimmed", named("back", 0, 20), 0)
    trim(p.east, "trimmed", 190, 0)
    until(lambda: extent(p.west, "trimmed", 0) == (190, 200), "the standby has the records and the start")
    await_ready(p.west)
    p.act("isolate", "east")
    p.command("failover", p.west, "--depose-live-writer")
    write(p.west, "trimmed", named("again", 0, 20), 0)
    trim(p.west, "trimmed", 210, 0)
    p.act("heal", "east")
    p.command("rejoin", p.east)


def check():
    with pair(brokers=3) as p:
        p.topics(**dict.fromkeys(DELETED_BELOW, 3))
        fill(p.east, "old", 100)
        until(lambda: all(extent(p.west, *each)[1] == 100 for each in PARTITIONS), "the standby has the records")
        p.settle()
        p.lag()
        fill(p.east, "lost", 50)
        for topic, n in PARTITIONS:
            trim(p.east, topic, DELETED_BELOW[topic], n)
        p.act("isolate", "east")
        p.command("failover", p.west, "--depose-live-writer")
        fill(p.west, "new", 80)
        p.act("stop", "east/103")
        p.act("heal", "east")
        live = p.east.split(",")[0]
        p.command("rejoin", live)
        p.act("start", "east/103")
        until(lambda: all(len(state(live, *each).isrs) == 3 for each in PARTITIONS), "all in sync")
        until(lambda: {state(live, *each).leader for each in PARTITIONS} == {101, 102, 103}, "103 leads again")
        await_ready(p.east)
        p.command("switchover", p.east)
        whole = named("old", 0, 100) + named("new", 0, 80)
        short = {each: len(log) for each in PARTITIONS if (log := read(p.east, *each)) != whole}
        need(not short, f"of 180 records, the planned switchover left {short}")
        expired = named_in(p, p.east, "expired")
        need(expired == {"emptied", "passed"}, f"deleted records beyond the cut are reported for {expired}")
        need(not named_in(p, p.east, "unsynced"), "a log that was copied again passes for one that lost power")
        fail_over_and_delete_past_the_cut(p)
        need("trimmed" not in named_in(p, p.east, "expired"), "records deleted below the cut are reported as beyond it")
        return "the switchover lost nothing"


main(check, mode="async")
