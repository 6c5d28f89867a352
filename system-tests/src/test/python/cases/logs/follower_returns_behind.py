"""A follower of the standby comes back soon after it was fenced, and needs minutes to fetch what it missed. Writes must not
wait for it, since it is outside the ISR."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, until, write
from logs import state
from nodes import configure, nodes
from synchronous import Write, make_synchronous

ONE_BATCH_A_SECOND = {
    "replica.fetch.max.bytes": 1,
    "replica.fetch.response.max.bytes": 1,
    "replica.fetch.min.bytes": 1 << 20,
    "replica.fetch.wait.max.ms": 1000,
}


def check():
    with pair("--set", "replica.lag.time.max.ms=600000", brokers=2) as p:
        topic = NewTopic("t", 1, replica_assignment=[[101, 102]], config={"min.insync.replicas": "1"})
        create_topic(admin(p.east), topic)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])

        p.act("stop", "west/202")
        write(p.east, "t", named("missed", 0, 300), **{"batch.num.messages": 1})
        configure(nodes(p, "west")[1], ONE_BATCH_A_SECOND)
        p.act("start", "west/202")
        until(lambda: len(admin(p.west).list_topics(timeout=20).brokers) == 2, "the follower is unfenced")

        need(Write(p.east, "t", b"next").is_acknowledged(30), "a write waited for a follower outside the ISR")
        need(state(p.west, "t").isrs == [201], "inconclusive: the follower had caught up")
        return "writes went on while the follower caught up"


main(check)
