"""Offsets cross, the standby loses power, and the writer dies before it is back. No group may resume beyond its last commit:
`new` had its first offset set by hand, and `back` was reset from 100 to 20. The standby syncs each write, and so loses none.
Unless a sweep has marked it, `new` looks like a pipeline's first commit: it then waits, by name, and may never fall back on a reset.
The failover does nothing to `excluded`, and its report must not name it."""

import os
import signal
import time

from lib import attempt, main, named, need, pair, until, write
from logs import commit
from nodes import checked, pids
from polling import is_withheld, stored
from syncing import SYNCING, lose_only_power, need_synced

# Longer than two sweeps of the marks.
MARKED = 25
GROUPS = ("new", "back")


def check():
    with pair(*SYNCING) as p:
        p.command("link alter", p.east, "--exclude-groups", "excluded")
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 100))
        commit(p.east, "back", "t", 100)
        commit(p.east, "excluded", "t", 10)
        p.settle()
        time.sleep(MARKED)
        # Later commits then wait for the next sweep.
        write(p.east, "t", named("r", 100, 200))
        for group in ("excluded", *GROUPS):
            commit(p.east, group, "t", 20)
        until(lambda: all(stored(p.west, group, "t") == 20 for group in GROUPS), "the commits cross")
        need_synced(p, "west", "__twinlog.*.offsets-*")
        # Before the next sweep, as a rule.
        for pid in pids(p, "west"):
            os.kill(pid, signal.SIGKILL)
        lose_only_power(p, "west")
        p.act("kill", "east")
        p.act("start", "west")
        order, tries = ("failover", "--bootstrap-server", p.west, "--json"), []
        until(lambda: tries.append(attempt(*order)) or tries[-1].returncode == 0, "the failover", 120)
        if is_withheld(p.west, "new", "t"):
            until(lambda: "so they wait: new." in checked(p.west)[1], "check names the group that waits")
            commit(p.west, "new", "t", 20)
            until(lambda: "group_behind_results" not in checked(p.west)[1], "check lets it go")
        offsets = {group: stored(p.west, group, "t") for group in GROUPS}
        need(set(offsets.values()) == {20}, f"both groups were at 20, and are at {offsets}")
        need('"excluded"' not in tries[-1].stdout, "the report names a group outside the link as rewound")
        return "both resume at their last commit"


main(check, mode="async")
