"""A follower of the standby comes back soon after it was fenced, and needs minutes to fetch what it missed. Writes must not
wait for it, since it is outside the ISR."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, until, write
from logs import configure, state
from synchronous import Write, make_synchronous

SETTINGS = ("replica.lag.time.max.ms=600000", "replica.fetch.max.bytes=1", "replica.fetch.response.max.bytes=1")


def check():
    with pair(*(f"--set={setting}" for setting in SETTINGS), brokers=2) as p:
        topic = NewTopic("t", 1, replica_assignment=[[101, 102]], config={"min.insync.replicas": "1"})
        create_topic(admin(p.east), topic)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])

        # Outside the ISR it then gets one batch in about ten seconds.
        configure(p.west, "t", {"leader.replication.throttled.replicas": "*"})
        configure(p.west, "201", {"leader.replication.throttled.rate": "1"}, kind="broker")
        p.act("stop", "west/202")
        write(p.east, "t", named("missed", 0, 100), **{"batch.num.messages": 1})
        p.act("start", "west/202")
        until(lambda: len(admin(p.west).list_topics(timeout=20).brokers) == 2, "the follower is unfenced")

        need(Write(p.east, "t", b"next").is_acknowledged(30), "a write waited for a follower outside the ISR")
        need(state(p.west, "t").isrs == [201], "inconclusive: the follower had caught up")
        return "writes went on while the follower caught up"


main(check, mode="async")
