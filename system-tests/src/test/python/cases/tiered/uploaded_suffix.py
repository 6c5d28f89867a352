"""An old writer has uploaded its suffix, in one segment with the records before the cut. `far` has it only in the store,
and `near` on disk too. A transaction is open across the cut, and commits in the suffix. The suffix must go to quarantine
and never come back, whichever replica leads, and the new history must be uploaded in its place.
"""

from books import come_back, create, lost_records, replay, settle, values
from lib import main, named, need, pair, until, write
from logs import exported, identical, state
from tiers import TIERED, add, await_freed, begin, free, store, stored

TOPICS = ("far", "near")
EARLY, SUFFIX, NEW = named("early", 0, 100), named("suffix", 0, 300), named("new", 0, 200)


def lose_a_suffix(p):
    create(p, "far", settings=TIERED)
    create(p, "near", settings={**TIERED, "segment.bytes": str(1 << 20)})
    torn = begin(p.east, "torn")
    for topic in TOPICS:
        write(p.east, topic, EARLY)
        add(torn, topic, ["torn"])
    p.settle()
    p.lag()
    torn.commit_transaction(30)
    # Its entry in the old segment's index would end a reader's search for the later abort of `torn`.
    aborted = begin(p.east, "aborted")
    for topic in TOPICS:
        add(aborted, topic, ["aborted"])
    aborted.abort_transaction(30)
    for topic in TOPICS:
        write(p.east, topic, SUFFIX)
    write(p.east, "near", ["x" * 700_000] * 2)
    until(lambda: b"suffix299" in stored(p, "east", "near"), "the upload")
    free(p, "east", "far")


def need_only(servers, topic, wanted):
    log = values(servers, topic)
    need(log == wanted, f"{topic} has {len(log)} records for {len(wanted)}, with {sorted(set(log) - set(wanted))[:3]}")


def check():
    with pair("--tiered", "--mode", "async", brokers=3) as p:
        lose_a_suffix(p)
        store(p, "west", delay_ms=600_000)
        p.fail_over()
        store(p, "west")
        store(p, "east", fail_percent=10)
        come_back(p, "east")
        # The new follower begins where the cut is, and its store fails now and then.
        p.act("wipe", "east/103")
        p.act("start", "east/103")
        until(lambda: all(len(state(p.east, topic).isrs) == 3 for topic in TOPICS), "whole ISRs")
        store(p, "east")
        saved = exported(p.east)
        need(all(saved.count(value) == 2 for value in SUFFIX), "the quarantine lacks part of a suffix")
        lost = [record for record in lost_records(p, "east") if record["topic"] == "far"]
        need(len(lost) == len(SUFFIX) + 1, f"'lost' names {len(lost)} records of far")

        for topic in TOPICS:
            write(p.west, topic, NEW)
        settle(p, "east")
        for topic in TOPICS:
            free(p, "east", topic)
            need_only(p.east, topic, EARLY + NEW)
        until(lambda: not any(b"suffix" in stored(p, "east", topic) for topic in TOPICS), "the old segments go")
        code, outcome = replay(p, "east", "west", "--all", "--transactions=committed")
        need(code == 0, f"the replay failed: {outcome}")
        logs = {topic: values(p.west, topic) for topic in TOPICS}
        need(sorted(logs["far"]) == sorted([*EARLY, *NEW, *SUFFIX, "torn"]), "the replay is not whole")
        settle(p, "east")
        await_freed(p, "east", "far")
        identical(p, p.east)

        p.command("switchover", p.east)
        p.act("stop", "east/101")
        p.act("stop", "east/102")
        for topic in TOPICS:
            need_only(p.east.split(",")[2], topic, logs[topic])
        return "the suffix is in quarantine, and the new history in the store"


main(check)
