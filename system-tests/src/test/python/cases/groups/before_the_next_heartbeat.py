"""Three Java members are busy with a record that a failover loses, and go on before a heartbeat has told them of their
dismissal. One commits, seeks back to its record when that fails, and must read the new log in order. Another asks for
its committed offsets after a newcomer has formed its group again, and must get no fatal error.
The third seeks back without a commit. A librdkafka member is behind, has fetched past the cut, and checks its position
meanwhile. Another, with a client ID of its own, seeks back. They must read in order too. A long heartbeat interval widens the race.
A fourth Java member pauses its assignment as it hears, and two of librdkafka, which seek back or are behind, have the default
client ID. Those are open bugs. Members that die with the writer must hold up no consumer of their names."""

import threading
from contextlib import suppress

from confluent_kafka import KafkaException, TopicPartition

from lib import Java, Short, main, named, need, pair, say, until, write
from polling import Polling, stored

SETTINGS = (
    "group.consumer.heartbeat.interval.ms=40000",
    "group.consumer.max.heartbeat.interval.ms=40000",
    "group.consumer.session.timeout.ms=180000",
    "group.consumer.max.session.timeout.ms=180000",
    # So that the first heartbeat brings the assignment.
    "group.consumer.assignment.interval.ms=0",
    "group.consumer.assignor.offload.enable=false",
)
# Longer than any librdkafka consumer waits for its check.
CHECKED = 13


def starting(prefix, member):
    return [line for line in member.lines if line.startswith(prefix)]


def jumps(member):
    until(lambda: "new0" in member.seen, "librdkafka reads on", 120)
    return "kept19" not in member.seen[: member.seen.index("new0")]


def first_new(member):
    until(lambda: "new0" in member.seen, "a librdkafka member that seeks reads on", 120)
    return next(value for value in member.seen if value.startswith("new"))


def check():
    with pair("--combined", *(word for setting in SETTINGS for word in ("--set", setting))) as p:
        p.topics(t=1, other=1, queue=1)
        write(p.east, "t", named("old", 0, 5))
        members = {
            group: Java(p, group, "Retrier", p.clients, group) for group in ("seeks", "asks", "retries", "pauses")
        }
        settings = {"heartbeat.interval.ms": 60000, "session.timeout.ms": 180000, "auto.offset.reset": "earliest"}
        write(p.east, "queue", named("old", 0, 5))
        behind = Polling(
            p.clients, "behind", lambda c: c.subscribe(["queue"]), "kept", **settings, **{"client.id": "own"}
        )
        unnamed = Polling(p.clients, "unnamed", lambda c: c.subscribe(["queue"]), "kept", **settings)
        namesakes = {}
        for name in ("rdkafka", "common"):
            named_so = {"client.id": name}
            # It knows only the old writer, and so dies with it.
            Polling(p.east, name, lambda c: c.subscribe(["queue"]), **settings, **named_so)
            namesakes[name] = Polling(
                p.clients, "none", lambda c: c.assign([TopicPartition("queue", 0, 0)]), **named_so
            ).seen
        seeker = Polling(p.clients, "seeker", lambda c: c.subscribe(["t"]), "busy", **settings)
        # A refused commit would tell it of its dismissal.
        quiet = {"client.id": "known", "enable.auto.commit": False}
        known = Polling(p.clients, "known", lambda c: c.subscribe(["t"]), "busy", **settings, **quiet)
        until(lambda: len(known.seen) == 5, "the other that seeks reads", 120)
        known.consumer.commit(asynchronous=False)
        groups = [*members, "seeker", "known"]
        until(lambda: all(stored(p.west, group, "t") == 5 for group in groups), "the commits on the standby", 180)
        for group in ("behind", "unnamed", *namesakes):
            until(lambda: stored(p.west, group, "queue") == 5, "librdkafka's commits on the standby", 120)
        write(p.east, "queue", named("kept", 0, 20))
        p.settle()
        p.lag()
        write(p.east, "queue", named("lost", 0, 20))
        write(p.east, "t", [*named("lost", 0, 5), "busy"])
        until(lambda: all("busy" in each.lines for each in members.values()) and seeker.busy, "all are busy", 120)
        until(lambda: known.busy, "the other that seeks is busy")
        p.fail_over()
        say("failed over")
        write(p.west, "queue", named("new", 0, 20))
        for each in (behind, unnamed):
            threading.Timer(CHECKED, setattr, (each, "busy", False)).start()

        write(p.west, "t", named("new", 0, 20))
        settings = {"group.protocol": "consumer", "enable.partition.eof": True, "client.id": "common"}
        newcomer = Polling(p.west, "asks", lambda c: c.subscribe(["other"]), **settings)
        until(lambda: newcomer.ended, "the group is formed again", 120)
        for each in members.values():
            each.tell("go")
        for each in (seeker, known):
            # It may have lost the partition already.
            with suppress(KafkaException):
                each.consumer.seek(TopicPartition("t", 0, 10))
            each.busy = False
        say("go")
        seeks, asks, retries, pauses = members.values()
        until(lambda: starting("new", seeks) and starting("new", retries), "the members that seek read on", 120)
        until(lambda: starting("new", asks) or starting("threw", asks), "the member that asks has its answer", 120)
        say(seeks.lines, asks.lines)

        first = starting("new", seeks)[0]
        wrong = [f"after its seek it read {first} first"] * (first != "new0")
        wrong += [f"committed() {line}" for line in starting("threw", asks)[:1]]
        first = starting("new", retries)[0]
        wrong += [f"after a seek without a commit it read {first} first"] * (first != "new0")
        wrong += ["librdkafka read new records before the surviving ones"] * jumps(behind)
        wrong += ["librdkafka with its own client ID read out of order after its seek"] * (first_new(known) != "new0")
        # Well within the dead members' sessions.
        with suppress(Short):
            until(lambda: all("new19" in seen for seen in namesakes.values()), "the namesakes read on", 60)
        wrong += [f"a dead member holds up another {name}" for name, seen in namesakes.items() if "new19" not in seen]
        need(not wrong, "; ".join(wrong))
        until(lambda: starting("paused", pauses), "the member that pauses has heard", 120)
        first = first_new(seeker)
        still = [line for line in starting("paused", pauses) if line != "paused"]
        still += [f"after its seek librdkafka read {first} first"] * (first != "new0")
        still += ["with the default client ID librdkafka read new records first"] * jumps(unnamed)
        need(not still, "; ".join(still))
        return "all went on in order"


main(
    check,
    known="^(paused, and threw No current assignment|after its seek librdkafka|with the default client ID)",
    race=True,
    mode="async",
)
