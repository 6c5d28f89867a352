"""Hundreds of clients each delete a topic at the same moment, through one broker, while the standby is away. Each must be
answered with success, and the standby must then follow."""

from collections import Counter

from confluent_kafka import Producer

from deleting import Deletion, topic_names
from lib import QUIET, main, named, need, pair
from nodes import nodes
from synchronous import await_zero_loss

COUNT = 600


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
        deletions = [Deletion(nodes(p, "east")[0], name) for name in names]
        for deletion in deletions:
            deletion.join()
        codes = Counter(deletion.code for deletion in deletions)
        need(codes == {0: COUNT}, f"the answers' error codes: {dict(codes)}")
        p.act("heal", "east")
        await_zero_loss(p)
        left = set(names) & (topic_names(p.east) | topic_names(p.west))
        need(not left, f"{len(left)} topics are left")
        return f"all {COUNT} were deleted"


main(check)
