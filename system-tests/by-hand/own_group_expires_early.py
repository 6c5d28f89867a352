"""A group only ever reads west, and its last member leaves long after its last commit. West then loses a failover and
rejoins. The group must keep its offset for the whole retention from when it became empty."""

import time

from confluent_kafka import Consumer

from lib import QUIET, comes_true, main, need, pair, until, write
from polling import stored
from synchronous import await_zero_loss

RETENTION_S = 120


def check():
    with pair("--combined", "--set=offsets.retention.minutes=2", "--set=offsets.retention.check.interval.ms=1000") as p:
        p.topics(t=1)
        write(p.east, "t", ["first"])
        settings = {"group.id": "own", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
        member = Consumer({"bootstrap.servers": p.west, **settings, **QUIET})
        member.subscribe(["t"])
        until(lambda: member.poll(1), "its record")
        member.commit(asynchronous=False)
        p.command("switchover", p.west)
        time.sleep(RETENTION_S)
        await_zero_loss(p)
        member.close()
        emptied = time.monotonic()
        p.lag()
        write(p.west, "t", ["lost"])
        p.command("failover", p.east, "--accept-loss", "--depose-live-writer")
        p.act("heal", "east")
        p.command("rejoin", p.west)
        expired = comes_true(lambda: stored(p.west, "own", "t") != 1, 10)
        need(time.monotonic() - emptied < RETENTION_S, "inconclusive: the retention has passed")
        need(not expired, "the offset expired early")
        return "the offset stands"


main(check)
