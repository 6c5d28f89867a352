"""Stages the drill's two unclean elections behind a cut line, in one partition of a default link. The first discards records
that a group has committed. Prints when a reader that resumes from that commit is told that it is out of range, which is true."""

import threading
import time

from confluent_kafka import Consumer, ElectionType, KafkaError, TopicPartition

from lib import QUIET, admin, main, named, need, pair, read, say, until, write
from logs import commit, state
from synchronous import await_zero_loss

BROKERS = (101, 102, 103)


def resume_again_and_again(p, outcomes):
    while True:
        settings = {"group.id": "g", "enable.auto.commit": False, "auto.offset.reset": "error"}
        consumer = Consumer({"bootstrap.servers": p.east, **settings, **QUIET})
        consumer.assign([TopicPartition("t", 0)])
        message = consumer.poll(4)
        told = message and message.error() and message.error().code() == KafkaError._AUTO_OFFSET_RESET
        outcome = "is out of range" if told else "reads" if message and not message.error() else "waits"
        if outcomes[-1:] != [outcome]:
            say("the group", outcome)
        outcomes.append(outcome)
        consumer.close()
        time.sleep(1)


def elect(p, behind, meanwhile):
    p.act("stop", f"east/{behind}")
    meanwhile()
    for other in set(BROKERS) - {behind}:
        p.act("kill", f"east/{other}")
    p.act("cut", "east", "--to", "west")
    p.act("cut", "west", "--to", "east")
    p.act("start", f"east/{behind}")
    until(lambda: len(admin(p.east).list_topics(timeout=30).brokers) == 1, "the others are fenced")
    client = admin(p.east)
    client.elect_leaders(ElectionType.UNCLEAN, [TopicPartition("t", 0)]).result(60)
    say("elected", behind)
    p.act("start", "east")
    until(lambda: len(state(p.east, "t").isrs) == len(BROKERS), "all are in sync", 120)
    say("the drill's fault would end here")


def check():
    with pair(brokers=3) as p:
        p.topics(t=1)
        kept, outcomes = named("kept", 0, 10), []
        write(p.east, "t", kept)
        await_zero_loss(p)
        elect(p, 103, lambda: (write(p.east, "t", named("torn", 0, 10)), commit(p.east, "g", "t", 15)))
        threading.Thread(target=resume_again_and_again, args=(p, outcomes), daemon=True).start()
        time.sleep(10)
        elect(p, 102, lambda: None)
        time.sleep(15)
        p.act("heal", "east")
        say("healed")
        outcomes.clear()
        until(lambda: "is out of range" in outcomes, "the answer", 120)
        until(lambda: read(p.west, "t") == kept, "the standby follows", 120)
        need(read(p.east, "t") == kept, "the log does not end where the election cut it")
        return "the commit lies beyond the log's end on both clusters"


main(check)
