"""A leader answers an acks=1 write that its follower never gets, and is killed. After the failover the follower starts first
and is elected, so Kafka drops the record before any rejoin looks. It must be in quarantine all the same."""

from confluent_kafka.admin import NewTopic

from books import brief, lost, replay, settle, values
from lib import admin, create_topic, main, need, pair, until, write
from logs import exported, state


def check():
    with pair(brokers=2) as p:
        create_topic(admin(p.east), NewTopic("pay", 1, 2, config={"min.insync.replicas": "2"}))
        write(p.east, "pay", ["crossed"])
        settle(p, "west")
        leader = state(p.east, "pay").leader
        (follower,) = set(state(p.east, "pay").replicas) - {leader}
        p.act("stop", f"east/{follower}")
        write(p.east, "pay", ["answered"], **{"acks": 1, "enable.idempotence": False})
        p.act("kill", f"east/{leader}")
        p.command("failover", p.west)
        p.act("start", f"east/{follower}")
        until(lambda: state(p.east, "pay").leader == follower, "the follower's election")
        p.act("start", f"east/{leader}")
        until(lambda: len(state(p.east, "pay").isrs) == 2, "the old leader in sync")
        p.command("rejoin", p.east)

        report = brief(lost(p, "west")[1])
        need(report["complete"] and report["records"] == 1, f"lost gives {report}")
        need(exported(p.east) == ["answered"], "the quarantine lacks the record")
        outcome = replay(p, "east", "west", "--all")
        need(values(p.west, "pay") == ["crossed", "answered"], f"the replay gives {outcome}")
        return "the record is listed and put back"


main(check, mode="async")
