"""For cases in which a backlog in the offsets log keeps members' starts from crossing."""

import os

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, need, patiently, read, until, write
from polling import Polling, finish, stored

# These names' hashes, and that of "s", choose the same coordinator among six.
GROUPS, FILLER = {"a": "classic", "g": "consumer"}, "m"
COMMITS = 300


def fill_the_offsets_log(p):
    consumer = Consumer({"bootstrap.servers": p.east, "group.id": FILLER, "enable.auto.commit": False, **QUIET})
    for offset in range(COMMITS):
        places = [TopicPartition("filler", i, offset, os.urandom(2000).hex()) for i in range(50)]
        patiently(lambda: consumer.commit(offsets=places, asynchronous=False))
    consumer.close()


def member(p, group, topic="t"):
    """Its session outlasts the outage, so it comes back under its ID."""
    settings = {"group.protocol": GROUPS[group], "client.id": group, "enable.auto.commit": False}
    if GROUPS[group] == "classic":
        settings["session.timeout.ms"] = 200_000
    assignments = []
    each = Polling(
        p.clients,
        group,
        lambda c: c.subscribe([topic], on_assign=lambda _, given: given and assignments.append(len(each.seen))),
        busy=True,
        **{"enable.partition.eof": True, **settings},
    )
    each.assignments, each.busy = assignments, False
    return each


def make_a_backlog(p):
    p.command("link alter", p.east, "--throttle", "20000")
    p.command("link pause", p.east)
    until(lambda: p.command("status", p.west)["paused"], "the pause")
    fill_the_offsets_log(p)
    p.command("link resume", p.east)


def begin_behind_a_backlog(p, kept):
    """Returns members that are busy, once the standby has those records for them."""
    members = {group: member(p, group) for group in GROUPS}
    until(lambda: all(each.ended for each in members.values()), "their positions", 120)
    for each in members.values():
        each.hold()
    write(p.east, "t", kept)
    until(lambda: read(p.west, "t")[-len(kept) :] == kept, "the later records on the standby", 120)
    return members


def read_again(p, members):
    """What each is given after the failover."""
    need(stored(p.west, FILLER, "filler") < COMMITS - 1, "inconclusive: the backlog had crossed")
    for each in members.values():
        each.busy = False
    until(lambda: all(len(each.assignments) > 1 for each in members.values()), "they have joined again", 120)
    finish(p.west, "t", [each.seen for each in members.values()])
    # Whether one first drains its old buffer is a matter of timing, so that does not count.
    return {group: each.seen[each.assignments[1] :] for group, each in members.items()}
