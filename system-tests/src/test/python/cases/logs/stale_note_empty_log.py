"""A standby broker is down during a planned switchover, and so gets a note. The new writer takes records and deletes them.
The broker returns, and is elected cleanly as soon as it is in sync. The partition's end must not go back.
"""

from confluent_kafka import ElectionType, TopicPartition

from lib import admin, main, named, need, pair, read, until, write
from logs import configure, extent, state, trim


def check():
    with pair(brokers=3) as p:
        p.topics(t=3, big=3)
        live = p.west.split(",")[0]
        n = next(n for n in range(3) if state(live, "t", n).replicas[0] == 203)
        write(p.east, "t", named("old", 0, 100), n)
        p.settle()
        p.act("stop", "west/203")
        p.settle()
        p.command("switchover", live)
        write(live, "t", named("read", 0, 100), n)
        trim(live, "t", 200, n)
        # Kafka's own replication throttle stands in for a large backlog, which keeps the broker's notes alive.
        for each in range(3):
            write(live, "big", ["x" * 100_000] * 200, each)
        configure(live, "big", {"leader.replication.throttled.replicas": "*"})
        for broker in ("201", "202"):
            configure(live, broker, {"leader.replication.throttled.rate": "100000"}, kind="broker")
        p.act("start", "west/203")
        until(lambda: 203 in state(live, "t", n).isrs, "203 is in sync")
        west = admin(live)
        west.elect_leaders(ElectionType.PREFERRED, [TopicPartition("t", n)]).result(30)
        until(lambda: state(live, "t", n).leader == 203, "203 leads")
        write(live, "t", ["after"], n)
        need(read(live, "t", n) == ["after"], "the write after the election is missing")
        need(extent(live, "t", n) == (200, 201), f"a clean election took the log from 200 to {extent(live, 't', n)}")
        return "the end stayed"


main(check)
