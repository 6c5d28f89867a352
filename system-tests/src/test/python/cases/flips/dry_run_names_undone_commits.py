"""A commit has reached one of its two copies, so a failover cuts it off and aborts its transaction. The dry run must say so."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, need, pair, until
from logs import await_marks, extent, state, transact

TOPICS = {"arrives": 101, "stays": 102}


def aborted(report):
    return [(each["topic"], each["first_offset"]) for each in report["aborted_transactions"]]


def check():
    with pair(brokers=3) as p:
        for name, broker in TOPICS.items():
            create_topic(admin(p.east), NewTopic(name, 1, replica_assignment=[[broker]]))
        await_marks(p.east, p.west, TOPICS)
        first = extent(p.east, "arrives")[1]
        absent = state(p.west, "stays").leader
        need(absent != state(p.west, "arrives").leader, "inconclusive: one broker has both copies")
        p.act("stop", f"west/{absent}")
        transact(p.east, TOPICS, ["torn"])

        def has_marker():
            suffixes = p.command("failover", p.west, "--dry-run")["suffixes"]
            return any(each["topic"] == "arrives" and each["suffix_end"] == first + 2 for each in suffixes)

        until(has_marker, "the commit's marker lies beyond the recovery point")
        p.act("kill", "east")
        dry, real = p.command("failover", p.west, "--dry-run"), p.command("failover", p.west)
        need(aborted(real) == [("arrives", first)], f"inconclusive: the failover aborted {aborted(real)}")
        need(aborted(dry) == aborted(real), f"the dry run named {aborted(dry)}, and not {aborted(real)}")
        return "the dry run named it"


main(check, mode="async")
