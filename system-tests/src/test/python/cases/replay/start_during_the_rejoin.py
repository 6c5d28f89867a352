"""A killed leader first starts while the rejoin is under way. Its acks=1 tail must be in quarantine, and each record must be
exported once, although two replicas and the suffix have some of the same."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka.admin import NewTopic

from books import brief, lost, replay, settle, values
from lib import admin, create_topic, main, need, pair, until, write
from logs import exported, state


def check():
    with pair(brokers=3) as p, ThreadPoolExecutor() as background:
        elected, follower, leader = sorted(admin(p.east).list_topics(timeout=30).brokers)
        replicas = [[leader, follower, elected]]
        create_topic(
            admin(p.east), NewTopic("pay", 1, replica_assignment=replicas, config={"min.insync.replicas": "3"})
        )
        # The rejoin cannot end without this one's only broker.
        create_topic(admin(p.east), NewTopic("solo", 1, replica_assignment=[[leader]]))
        quickly = {"acks": 1, "enable.idempotence": False}
        write(p.east, "pay", ["crossed"])
        settle(p, "west")
        p.lag()
        write(p.east, "pay", ["on three"], **{"enable.idempotence": False})
        p.act("stop", f"east/{elected}")
        write(p.east, "pay", ["on two"], **quickly)
        until(lambda: holders(p, b"on two") == 2, "the follower's copy")
        p.act("stop", f"east/{follower}")
        write(p.east, "pay", ["on one"], **quickly)
        p.act("kill", f"east/{leader}")
        p.command("failover", p.west)
        p.act("heal", "east")

        p.act("start", f"east/{elected}")
        until(lambda: state(p.east, "pay").leader == elected, "the shortest replica's election")
        p.act("start", f"east/{follower}")
        until(lambda: len(state(p.east, "pay").isrs) == 2, "the follower in sync")
        rejoin = background.submit(p.command, "rejoin", p.east)
        until(lambda: rejoin.done() or "tail" in kinds(p), "the follower's tail in quarantine")
        if rejoin.done():
            need(False, f"inconclusive: the rejoin did not wait: {rejoin.result()}")
        p.act("start", f"east/{leader}")
        rejoin.result()

        gone = ["on three", "on two", "on one"]
        report, export = brief(lost(p, "west")[1]), exported(p.east)
        need(sorted(export) == sorted(gone), f"the export has {export}, and lost gives {report}")
        need(report["complete"] and report["records"] == len(gone), f"lost gives {report}")
        counted = p.command("quarantine list", p.east, "--by", "topic")["records"]
        need(counted == {"pay": len(gone)}, f"the list counts {counted}")
        outcome = replay(p, "east", "west", "--all")
        log = values(p.west, "pay")
        need(log == ["crossed", *gone], f"the replay gives {outcome}, and leaves {log}")
        return "each record is listed, exported and put back once"


def kinds(p):
    return {event["kind"] for event in p.command("history", p.east)["events"]}


def holders(p, value):
    return sum(value in segment.read_bytes() for segment in Path(p.folder).glob("**/pay-0/*.log"))


main(check, mode="async")
