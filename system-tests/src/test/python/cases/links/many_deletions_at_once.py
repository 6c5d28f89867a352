"""Hundreds of clients each delete a topic at the same moment, through one broker, while the standby is away. Each must be
answered with success, and the standby must then follow."""

import os
from collections import Counter

from confluent_kafka import Producer

from deleting import Deletion, topic_names
from lib import QUIET, comes_true, main, named, need, pair, say
from nodes import nodes
from synchronous import await_zero_loss

COUNT = 600


def await_progress(state, is_done, what, seconds):
    """Nothing promises how fast a machine renames 600 logs, but the work must never stand still."""
    while not is_done():
        before = state()
        need(comes_true(lambda: state() != before or is_done(), seconds), f"for {seconds} s {what}")


def check():
    with pair("--mode", "sync", "--combined", heap="768m") as p:
        names = named("t", 0, COUNT)
        for at in range(0, COUNT, 100):
            p.topics(**dict.fromkeys(names[at : at + 100], 1))
        producer = Producer({"bootstrap.servers": p.east, **QUIET})
        for name in names:
            producer.produce(name, b"x", partition=0)
        need(producer.flush(90) == 0, "inconclusive: the topics were not filled")
        del producer
        await_zero_loss(p)
        p.lag()
        deletions = [Deletion(nodes(p, "east")[0], name, seconds=None) for name in names]

        def codes():
            return Counter(deletion.code for deletion in deletions)

        say("all are sent")
        await_progress(codes, lambda: None not in codes(), "no deletion was answered", 90)
        need(codes() == {0: COUNT}, f"the answers' error codes: {dict(codes())}")
        say("all are answered")
        p.act("heal", "east")
        disk = nodes(p, "west")[0]["log_dir"]

        def copies():
            return {name for name in os.listdir(disk) if name.startswith(("t", "__twinlog_deleted"))}

        await_progress(copies, lambda: copies().isdisjoint(f"{name}-0" for name in names), "no copy was set aside", 60)
        say("the copies are set aside")
        await_zero_loss(p)
        left = set(names) & (topic_names(p.east) | topic_names(p.west))
        need(not left, f"{len(left)} topics are left")
        return f"all {COUNT} were deleted"


main(check)
