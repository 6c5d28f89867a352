"""Partitions without a leader must not get in the way of healthy ones. On the standby one belongs to a deleted topic's kept
copy, which no failover needs. On the writer one stops the recovery point, while records of another topic are deleted.
That deletion must be answered, and outlast a lossless failover."""

import time

from confluent_kafka.admin import NewTopic

from deleting import plain_failover
from lib import admin, create_topic, main, named, need, pair, write
from logs import extent, state, trim
from synchronous import Attempt, await_zero_loss, make_synchronous, protection


def check():
    with pair("--mode", "sync", brokers=2) as p:
        east, first = admin(p.east), p.east.split(",")[0]
        for name, replicas in {"pay": [101, 102], "deleted": [102]}.items():
            create_topic(east, NewTopic(name, 1, replica_assignment=[replicas]))
            write(p.east, name, named("r", 0, 100))
        await_zero_loss(p)
        holder = state(p.west, "deleted").leader
        east.delete_topics(["deleted"])["deleted"].result(60)
        p.act("stop", f"west/{holder}")
        end = time.monotonic() + 40
        while not (protected := protection(p, p.west) == "zero-loss") and time.monotonic() < end:
            time.sleep(1)
        wrong = [] if protected else ["a kept copy without a leader takes the protection away"]
        p.act("start", f"west/{holder}")

        create_topic(east, NewTopic("scratch", 1, replica_assignment=[[102]]))
        await_zero_loss(p)
        make_synchronous(p, "never")
        p.act("stop", "east/102")
        write(first, "pay", named("r", 100, 200))
        deletion = Attempt(lambda: trim(first, "pay", 50))
        deletion.join()
        wrong += [] if deletion.succeeded() else ["the deletion of records is not answered"]
        need(not wrong, "; ".join(wrong))
        p.act("kill", "east")
        need(plain_failover(p.west), "the failover is not lossless")
        need(extent(p.west, "pay") == (50, 200), f"after a lossless failover the log spans {extent(p.west, 'pay')}")
        return "the link stayed protected, and the deletion outlasted the failover"


main(check)
