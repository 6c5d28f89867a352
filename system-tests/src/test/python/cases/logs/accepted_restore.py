"""The writer is restored from a backup that is two leader epochs old, and the operator accepts that.

What the backup lacks must go to the standby's quarantine, and a switchover must then keep every later commit.
"""

import time

from lib import committed, main, named, need, pair, read, until, write
from logs import (
    await_marks,
    await_ready,
    commit,
    exported,
    extent,
    transact,
    trim,
)
from nodes import checked, restart

PAID = ("t", "u")


def check():
    with pair() as p:
        p.topics(t=1, u=1, same=1)
        write(p.east, "same", named("same", 0, 20))
        transact(p.east, PAID, named("base", 0, 5))
        commit(p.east, "g", "t", 4)
        p.settle()
        p.act("backup", "east")
        restart(p, "east", "east")
        transact(p.east, PAID, named("discarded", 0, 10))
        commit(p.east, "g", "t", 20)
        await_marks(p.east, p.west, PAID)

        p.act("restore", "east")
        p.act("start", "east")
        until(lambda: "writer-restored" in checked(p.east)[1], "the restore is noticed")
        trim(p.east, "same", 15, seconds=10)
        p.command("link accept-restore", p.east)
        until(lambda: extent(p.west, "same") == (15, 20), "the deletion crosses once the restore is accepted")
        until(lambda: extent(p.west, "t") == extent(p.east, "t"), "the standby has followed")
        transact(p.east, PAID, named("after", 0, 30))
        commit(p.east, "g", "t", 60)
        end = time.monotonic() + 60
        while (shown := len(read(p.west, "t"))) < 35:
            need(time.monotonic() < end, f"the recovery point stands still: the standby shows {shown} of 35 commits")
            time.sleep(1)
        await_ready(p.west)
        need(set(named("discarded", 0, 10)) <= set(exported(p.west)), "the discarded commits are in no quarantine")
        p.command("switchover", p.west)
        for topic in PAID:
            log = read(p.west, topic)
            need(log == named("base", 0, 5) + named("after", 0, 30), f"the switchover left {len(log)} of 35 commits")
        need(committed(p.west, "g", "t") == 60, "the group's offset did not cross")
        return "the standby followed the restored writer, and the switchover lost nothing"


main(check, mode="async")
