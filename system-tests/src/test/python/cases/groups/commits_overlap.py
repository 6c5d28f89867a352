"""A member of a synchronous link commits faster than one to a round trip. The commits overlap, so that no heartbeat
queues behind them, and the last one stands."""

import time

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, main, need, pair, until
from polling import stored
from synchronous import make_synchronous

COMMITS, RTT_MS = 100, 400


def check():
    with pair(rtt_ms=RTT_MS) as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        errors = []
        settings = {"group.id": "g", "on_commit": lambda error, _: errors.append(error), **QUIET}
        client = Consumer({"bootstrap.servers": p.east, **settings})

        def commit(offsets):
            errors.clear()
            for offset in offsets:
                client.commit(offsets=[TopicPartition("t", 0, offset)])
            until(lambda: client.poll(0.1) or len(errors) == len(offsets), "the answers", 120)
            return not any(errors)

        until(lambda: commit([0]), "the first commit")
        began = time.monotonic()
        need(commit(range(1, COMMITS + 1)), f"commits failed: {errors}")
        round_trips = (time.monotonic() - began) * 1000 / RTT_MS
        need(round_trips < COMMITS * 0.75, f"{COMMITS} commits took {round_trips:.0f} round trips")
        need(stored(p.east, "g", "t") == COMMITS, "an earlier commit overtook the last")
        return f"{COMMITS} commits took {round_trips:.0f} round trips"


main(check)
