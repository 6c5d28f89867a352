"""A librdkafka member has fetched past what the writer's unclean election keeps, and delivered little. It must skip no record
that survives. It does on stock Kafka too. Run it with src/test/python/cases/run.
"""

import time

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, missing, named, need, pair, until, write
from logs import state
from polling import Polling, finish


def check():
    with pair("--combined", brokers=3) as p:
        settings = {"unclean.leader.election.enable": "true", "min.insync.replicas": "1"}
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[102, 103]], config=settings))
        kept = named("kept", 0, 800)
        write(p.east, "t", kept)
        p.act("stop", "east/103")
        write(p.east, "t", named("lost", 0, 300))
        member = Polling(p.clients, "g", lambda c: c.subscribe(["t"]), "kept", **{"auto.offset.reset": "earliest"})
        until(lambda: member.busy, "its first record", 120)
        p.act("stop", "east/102")
        p.act("start", "east/103")
        until(lambda: state(p.east, "t").leader == 103, "the unclean election", 120)
        write(p.east, "t", named("new", 0, 1000))
        # Long enough to check its position.
        time.sleep(15)
        member.busy = False
        finish(p.east, "t", [member.seen])
        gone = missing(kept, member.seen)
        need(not gone, f"surviving records: {gone}")
        return "nothing skipped"


main(check, known="^surviving records", mode="async")
