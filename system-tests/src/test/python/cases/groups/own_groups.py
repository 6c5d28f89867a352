"""A group has only ever run on the standby. It must keep its offsets through a switchover and back, and when the link is
made again, until the other cluster commits in it. A share group that the new writer deleted must stay deleted at the switch
back. And when the link is deleted during a topic's first copy, no offset may lie past the end of that copy."""

import os

from confluent_kafka import KafkaException

from lib import Java, main, missing, named, need, pair, read, until, write
from linking import await_ready, commit, create_topics, link
from polling import stored

SHARE = [
    f"--set=share.coordinator.state.topic.{name}=1" for name in ("replication.factor", "min.isr", "num.partitions")
]
LARGE = 1000


def queue(p, servers, *steps):
    program = Java(p, "queue", "Queue", servers, *steps)
    until(lambda: "done" in program.lines, f"the share group's {steps}", 120)
    return program.lines


def check():
    wrong = []
    with pair("--combined", "--no-link", *SHARE) as p:
        create_topics(p, "t", "large")
        link(p, "main", "--topics", "t")
        records = named("r", 0, 300)
        write(p.east, "t", [*records, "end"])
        write(p.east, "large", [os.urandom(5000).hex() for _ in range(LARGE)], **{"batch.size": 50000})
        need("r0" in queue(p, p.east, "earliest", "read"), "inconclusive: the share group did not start at the first")
        await_ready(p.west, "main")
        for group in ("audit", "moving"):
            commit(p.west, group, "t", 100)

        p.command("switchover", p.west)
        until(lambda: stored(p.east, "audit", "t") == 100, "the standby's own group crosses")
        until(lambda: "queue" in queue(p, p.west, "list")[0], "the share group on the new writer")
        queue(p, p.west, "delete")
        await_ready(p.east, "main")
        p.command("switchover", p.east)
        await_ready(p.west, "main")
        try:
            commit(p.west, "audit", "t", 200)
        except KafkaException as refused:
            wrong.append(f"after the round trip, the standby's own group gets {refused.args[0].name()}")
        commit(p.east, "moving", "t", 250)
        until(lambda: stored(p.west, "moving", "t") == 250, "a group that has moved is mirrored")
        if stored(p.west, "audit", "t") != 200:
            wrong.append("the standby's own group lost its commit")
        write(p.east, "t", ["end"])
        if gone := missing(records, queue(p, p.east, "earliest", "read")):
            wrong.append(f"the deleted share group is back: {gone}")

        commit(p.west, "batch", "t", 50)
        commit(p.east, "g", "large", LARGE)
        p.command("link alter", p.east, "--topics", "t", "--topics", "large", "--throttle", 50000)
        until(lambda: stored(p.west, "g", "large") == LARGE, "the commit on the added topic crosses")
        p.command("link delete", p.east)
        kept = len(read(p.west, "large"))
        need(kept < LARGE, "inconclusive: the first copy had ended")
        if (offset := stored(p.west, "g", "large")) != kept:
            wrong.append(f"a copy ends at {kept}, and its group is at {offset}")

        link(p, "again", "--topics", "t")
        await_ready(p.west, "again")
        if (offset := stored(p.west, "batch", "t")) != 50:
            wrong.append(f"under a new link, the standby's own group is at {offset}")
        need(not wrong, wrong)
        return "each group kept what is its own"


main(check, mode="async")
