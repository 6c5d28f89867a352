"""While the standby is away, an unclean election discards records and a second one brings them back. The writer then deletes
some of them. The standby's copy is a prefix of the writer's log throughout, so it must quarantine nothing that the writer has.
It must then follow an election that only the controller's own file allows, and one that Kafka makes as it fences a dead leader."""

from confluent_kafka.admin import NewTopic

from lib import admin, comes_true, create_topic, main, named, need, pair, read, until, write
from logs import exported, extent, state, trim
from nodes import configure


def elect(p, old, new, topic="t"):
    p.act("stop", f"east/{old}")
    p.act("start", f"east/{new}")
    until(lambda: state(p.east, topic).leader == new, f"{new} leads")


def check_the_controllers_file(p):
    (controller,) = p.layout["clusters"]["east"]["controllers"]
    configure(controller, {"unclean.leader.election.enable": "true"})
    p.act("stop", f"east/{controller['id']}")
    p.act("start", f"east/{controller['id']}")
    topic = NewTopic("filed", 1, replica_assignment=[[101, 102]], config={"min.insync.replicas": "1"})
    create_topic(admin(p.east), topic)
    p.act("stop", "east/102")
    write(p.east, "filed", ["discarded"])
    until(lambda: read(p.west, "filed"), "the standby has the record")
    elect(p, 101, 102, "filed")
    p.act("start", "east/101")
    need(comes_true(lambda: extent(p.west, "filed") == (0, 0)), "the standby does not follow an allowed election")


def check_the_fencing(p):
    topic = NewTopic("fenced", 1, replica_assignment=[[101, 102]], config={"min.insync.replicas": "1"})
    create_topic(admin(p.east), topic)
    first, second = p.east.split(",")
    p.act("pause", "east/102")
    until(lambda: state(first, "fenced").isrs == [101], "the follower leaves the ISR")
    write(first, "fenced", ["discarded"])
    until(lambda: read(p.west, "fenced"), "the standby has the record")
    # The follower is back, and unfenced, well before the leader's session ends.
    p.act("kill", "east/101")
    p.act("resume", "east/102")
    until(lambda: state(second, "fenced").leader == 102, "102 leads")
    p.act("start", "east/101")
    need(comes_true(lambda: extent(p.west, "fenced") == (0, 0)), "the standby does not follow an election at a fencing")
    write(p.east, "fenced", ["next"])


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
        check_the_controllers_file(p)
        check_the_fencing(p)
        return "nothing was quarantined"


main(check, mode="async")
