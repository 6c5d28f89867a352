"""While the standby is away, an unclean election discards records and a second one brings them back. The writer then deletes
some of them. The standby's copy is a prefix of the writer's log throughout, so it must quarantine nothing that the writer has."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import exported, state, trim


def elect(p, old, new):
    p.act("stop", f"east/{old}")
    p.act("start", f"east/{new}")
    until(lambda: state(p.east, "t").leader == new, f"{new} leads")


def check():
    with pair("--set", "unclean.leader.election.interval.ms=1000", brokers=2) as p:
        settings = {"unclean.leader.election.enable": "true", "min.insync.replicas": "1"}
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[101, 102]], config=settings))
        write(p.east, "t", named("base", 0, 10))
        p.settle()
        p.act("stop", "east/102")
        write(p.east, "t", named("a", 0, 100), **{"batch.num.messages": 1})
        until(lambda: len(read(p.west, "t")) == 110, "the standby has the records")
        p.act("stop", "west")
        elect(p, 101, 102)
        elect(p, 102, 101)
        p.act("start", "east/102")
        trim(p.east, "t", 20)
        write(p.east, "t", ["last"])
        p.act("start", "west")
        until(lambda: read(p.west, "t")[-1:] == ["last"], "the standby has caught up")
        p.settle()
        both = set(exported(p.west)) & set(read(p.east, "t"))
        need(not both, f"{len(both)} records are in quarantine as discarded, although the writer has them")
        return "nothing was quarantined"


main(check, mode="async")
