"""A share group must be listed and described at every moment around a switchover. A call may fail, but not deny that
the group exists. CONTROL=1 leaves the switchover out."""

import time
from collections import Counter

from lib import CONTROL, Java, main, need, pair, until, write
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(jobs=1)
        member = Java(p, "member", "ShareReader", p.clients, "jobs")
        until(lambda: write(p.clients, "jobs", ["one"]) or "one" in member.lines, "the share group's first record")
        watcher = Java(p, "watcher", "ShareWatcher", p.clients, "queue")
        until(lambda: {"listed", "described"} <= set(watcher.lines), "the first answers")
        await_zero_loss(p)
        if not CONTROL:
            p.command("switchover", p.west)
        time.sleep(10)
        answers = Counter(watcher.lines)
        need(not answers["unlisted"] + answers["GroupIdNotFoundException"], f"the group was denied: {dict(answers)}")
        return "the group was always there"


main(check, known="the group was denied", race=True)
