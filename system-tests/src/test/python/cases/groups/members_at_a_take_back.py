"""The new writer's controller stalls in a switchover, and the old writer takes the link back after longer than its members'
sessions. Nothing is lost. They have never committed, and with "latest" must get the records that waited meanwhile."""

import os
import signal

from confluent_kafka import Producer

from lib import QUIET, Java, main, missing, named, need, pair, until
from nodes import Log, begin, pids
from polling import Polling, finish

SESSION_MS = 6000


def check():
    with pair(rtt_ms=200) as p:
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

        log, controller = Log(p, "west"), pids(p, "west")[-1]
        begin("switchover", "--bootstrap-server", p.west, "--timeout", "20s")
        log.wait_for("step=cut")
        os.kill(controller, signal.SIGSTOP)
        sent = named("r", 0, 50)
        try:
            for value in sent:
                producer.produce("quiet", value)
            until(lambda: p.command("status", p.east).get("takes_writes"), "the take-back", 90)
        finally:
            os.kill(controller, signal.SIGCONT)
        need(producer.flush(60) == 0, "inconclusive: the records were not written")
        finish(p.east, "quiet", [java.lines, other.seen])

        need("Lost previously" not in open(f"{p.folder}/java.log").read(), "the Java member was expelled")
        need(not missing(sent, java.lines), f"Java: {missing(sent, java.lines)}")
        need(not missing(sent, other.seen), f"librdkafka ended its own session: {missing(sent, other.seen)}")
        return "both kept their partitions"


main(check, known="librdkafka ended its own session", race=True)
