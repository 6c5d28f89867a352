"""For cases in which a backlog in the offsets log keeps members' starts from crossing."""

import os

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, patiently
from polling import Polling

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
