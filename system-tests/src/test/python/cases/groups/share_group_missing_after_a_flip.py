"""A share group must be listed and described at every moment around a switchover. A call may fail, but not deny that
the group exists. One that never had a start offset must not keep a consumer group of its name from crossing back.
And one whose member has yet to join again cannot be deleted."""

import signal
import struct
from collections import Counter

from lib import Java, Short, comes_true, main, need, pair, until, write
from linking import commit
from polling import stored
from synchronous import await_zero_loss
from wire import Wire, compact

LONG_SESSIONS = [f"--set=group.share.{name}session.timeout.ms=300000" for name in ("", "max.")]
NON_EMPTY_GROUP = 68


def pass_through(servers, group, topic):
    """A member joins a share group and leaves, without a fetch."""
    for epoch in (0, -1):
        member = b"\0" + compact(group) + compact("member") + struct.pack(">i", epoch)
        need(
            Wire(servers).coordinate(76, 1, member + b"\0\x02" + compact(topic) + b"\0", 5) == 0,
            "inconclusive: no member",
        )


def check():
    with pair("--mode", "sync", "--combined", *LONG_SESSIONS) as p:
        p.topics(jobs=1)
        member = Java(p, "member", "ShareReader", p.clients, "jobs")
        until(lambda: write(p.clients, "jobs", ["one"]) or "one" in member.lines, "the share group's first record")
        watcher = Java(p, "watcher", "ShareWatcher", p.clients, "queue")
        until(lambda: {"listed", "described"} <= set(watcher.lines), "the first answers")
        await_zero_loss(p)
        unused = {"bare": "absent", "unfetched": "jobs"}
        for group, topic in unused.items():
            pass_through(p.east, group, topic)
        member.process.send_signal(signal.SIGSTOP)
        p.command("switchover", p.west)
        need(
            not comes_true(lambda: Wire(p.west).delete_group("queue") == 0, 5),
            "a share group was deleted under its member",
        )
        member.process.send_signal(signal.SIGCONT)
        until(lambda: Wire(p.west).delete_group("queue") == NON_EMPTY_GROUP, "the member has joined again")
        wrong = []
        for group in unused:
            commit(p.west, group, "jobs", 1)
            try:
                until(lambda group=group: stored(p.east, group, "jobs") == 1, "the commit crosses")
            except Short:
                wrong.append(f"the consumer group {group} does not cross")
        answers = Counter(watcher.lines)
        if answers["unlisted"] + answers["GroupIdNotFoundException"]:
            wrong.append(f"the group was denied: {dict(answers)}")
        need(not wrong, "; ".join(wrong))
        return "the group was always there"


main(check)
