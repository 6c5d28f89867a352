"""The new writer's controller stalls in a switchover, and the old writer takes the link back after longer than its members'
sessions. Nothing is lost. They have never committed, and with "latest" must get the records that waited meanwhile."""

import os
import signal

from confluent_kafka import Producer

from lib import QUIET, Java, Short, main, missing, named, need, pair, until
from nodes import Log, begin, pids, writers
from polling import Polling, finish

SESSION_MS = 6000


def take_back(p, producer):
    """Returns the writer and all that was sent. If the stop came too late, the roles are swapped for another try."""
    old, new, sent = "east", "west", []
    for _ in range(6):
        log, controller = Log(p, new), pids(p, new)[-1]
        command = begin("switchover", "--bootstrap-server", getattr(p, new), "--timeout", "20s")
        log.wait_for("step=cut")
        os.kill(controller, signal.SIGSTOP)
        writer = []
        try:
            for value in named("r", len(sent), len(sent) + 50):
                producer.produce("quiet", value)
                sent.append(value)
            until(lambda: writer.extend(writers(p)) or writer, "a writer", 90)
        finally:
            os.kill(controller, signal.SIGCONT)
        command.communicate(timeout=90)
        if writer == [old]:
            return old, sent
        old, new = new, old
        p.command("rejoin", getattr(p, new))
    raise Short("inconclusive: no promotion was caught")


def check():
    with pair(rtt_ms=600) as p:
        p.topics(quiet=1, filler=60)
        settings = {"session.timeout.ms": SESSION_MS, "heartbeat.interval.ms": 1000, "enable.auto.commit": "false"}
        java = Java(
            p, "java", "Reader", p.clients, "quiet", "group.id=java", *(f"{k}={v}" for k, v in settings.items())
        )
        other = Polling(
            p.clients, "other", lambda c: c.subscribe(["quiet"]), **{"enable.partition.eof": True}, **settings
        )
        until(lambda: "assigned" in java.lines and other.ended, "their positions", 120)
        producer = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **QUIET})
        producer.list_topics("quiet", 30)
        p.settle()

        writer, sent = take_back(p, producer)
        need(producer.flush(60) == 0, "inconclusive: the records were not written")
        finish(getattr(p, writer), "quiet", [java.lines, other.seen])

        need("Lost previously" not in open(f"{p.folder}/java.log").read(), "the Java member was expelled")
        need(not missing(sent, java.lines), f"Java: {missing(sent, java.lines)}")
        need(not missing(sent, other.seen), f"librdkafka ended its own session: {missing(sent, other.seen)}")
        return "Java kept its partition, and librdkafka was led back"


main(check, mode="async")
