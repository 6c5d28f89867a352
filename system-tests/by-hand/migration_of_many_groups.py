"""A source has 40,000 idle groups, or IDLE_GROUPS. The cut-over must end within its default timeout, with every offset.
Run it with src/test/python/cases/run."""

import os
import time

from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

from lib import main, need, say
from stock import source_and_destination

GROUPS = int(os.environ.get("IDLE_GROUPS", 40_000))


def check():
    with source_and_destination() as (old, new):
        old.topic("orders")
        old.write("orders", ["a", "b"])
        old.commit("g0", "orders", 1)
        for first in range(0, GROUPS, 500):
            offsets = [
                ConsumerGroupTopicPartitions(f"g{n}", [TopicPartition("orders", 0, 1)])
                for n in range(first, first + 500)
            ]
            for done in [old.admin.alter_consumer_group_offsets([one])[one.group_id] for one in offsets]:
                done.result(60)
        say("the source has its groups")
        new.begin(old)
        began = time.monotonic()
        code, answer = new.migrate("cutover")
        took = time.monotonic() - began
        need(code == 0, f"after {took:.0f} s the cut-over says {answer}")
        need(len(new.admin.list_consumer_groups().result(60).valid) == GROUPS, "groups are missing")
        need(new.committed(f"g{GROUPS - 1}", "orders") == 1, "an offset is missing")
        return f"it took {took:.0f} s, and paused writes for {answer['write_pause_ms']} ms"


main(check)
