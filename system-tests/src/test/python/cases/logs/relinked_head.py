"""Topics leave their link, the standby's copies lose their oldest records meanwhile, and the topics are linked again.

The writer keeps every record of `kept`, so `verify` must fail until it is copied again, and a switchover must lose nothing.
What the other copies lack has expired on the writer, by time or by size, so they must not be copied again.
"""

import json

from confluent_kafka import Producer

from lib import QUIET, attempt, main, named, need, pair, read, until, write
from logs import await_ready, configure, create, extent, identical, named_in, trim

RETENTION = {"kept": {}, "by-time": {"retention.ms": "3600000"}, "by-size": {"retention.bytes": "1000"}}
# Kafka rolls a segment by its records' own times, and deletes one that has only expired records.
ONE_SEGMENT = {"segment.ms": str(2**62), "retention.ms": "-1"}
EAGER = ("--set", "log.retention.check.interval.ms=200", "--set", "log.initial.task.delay.ms=0")


def check():
    with pair(*EAGER) as p:
        for topic, settings in RETENTION.items():
            create(p, topic, ONE_SEGMENT if topic == "by-time" else settings)
        p.topics(other=1)
        producer = Producer({"bootstrap.servers": p.east, **QUIET})
        for topic in RETENTION:
            for value in named("old", 0, 100):
                # Newer records follow in the same segment, which the writer therefore keeps.
                producer.produce(topic, value.encode(), partition=0, timestamp=1000 if topic == "by-time" else 0)
            need(producer.flush(30) == 0, "inconclusive: writes failed")
            write(p.east, topic, named("new", 0, 200), **{"batch.num.messages": 10})
        configure(p.east, "by-time", RETENTION["by-time"])
        until(lambda: all(extent(p.west, topic) == (0, 300) for topic in RETENTION), "the standby has the records")
        p.command("link alter", p.east, "--exclude-topics", "|".join(RETENTION), "--drop-in-use")
        until(lambda: p.command("status", p.west)["partitions"] == 1, "the topics have left the link")
        for topic in RETENTION:
            trim(p.west, topic, 100)
        p.command("link pause", p.east)
        p.command("link alter", p.east, "--exclude-topics", "")
        until(lambda: p.command("status", p.west)["partitions"] == 4, "the topics are back in the link")
        for cluster in (p.east, p.west):
            verdict = json.loads(attempt("verify", "--bootstrap-server", cluster, "--json").stdout)
            differing = [(each["topic"], each["offset"]) for each in verdict["differences"]]
            need(differing == [("kept", 0)], f"with the head of one copy missing, verify finds {differing}")
        figures = {}
        until(
            lambda: figures.update(p.command("status", p.west)["figures"]) or "unprotected_topics" in figures, "figures"
        )
        need(figures["unprotected_topics"] >= len(RETENTION), "the topics count as joined by their old marks")
        p.command("link resume", p.east)
        until(lambda: extent(p.west, "kept") == (0, 300), "the copy is made again")
        await_ready(p.west)
        identical(p, p.west)
        again = named_in(p, p.west, "recopy")
        need(again == {"kept"}, f"copied again: {again}")
        need(all(extent(p.east, topic) == (0, 300) for topic in RETENTION), "inconclusive: the writer deleted a head")
        p.command("switchover", p.west)
        need(read(p.west, "kept") == named("old", 0, 100) + named("new", 0, 200), "the switchover lost records")
        return "only the copy that lacked needed records was made again"


main(check)
