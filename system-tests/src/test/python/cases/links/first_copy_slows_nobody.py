"""A first copy fills a narrow line, for a new link and for a replaced standby. Producers must keep their rate meanwhile."""

from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, create_topic, main, need, pair, until, write
from linking import link
from nodes import nodes
from synchronous import await_zero_loss

TEN_MB = ["x" * 100_000] * 100


def copied(p):
    return sum(file.stat().st_size for file in Path(nodes(p, "west")[0]["log_dir"]).glob("t-0/*.log"))


def keeps_its_rate(p, when):
    until(lambda: copied(p) > 1_500_000, "the first copy is under way", 120)
    producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
    errors = []
    for value in TEN_MB:
        producer.produce("t", value.encode(), on_delivery=lambda error, _: errors.append(error))
    producer.flush(25)
    need(errors == [None] * len(TEN_MB), f"only {errors.count(None)} of 100 writes passed in 25 s {when}")


def check():
    with pair("--combined", "--no-link") as p:
        create_topic(admin(p.east), NewTopic("t", 1, 1))
        write(p.east, "t", 3 * TEN_MB)
        p.act("slow", "east", "--to", "west", "--rate", "300KB")
        link(p, "main", "--mode", "sync")
        keeps_its_rate(p, "on a new link")

        p.act("heal", "east")
        await_zero_loss(p)
        p.act("wipe", "west")
        p.act("start", "west")
        p.act("slow", "east", "--to", "west", "--rate", "300KB")
        p.command("link replace-standby", p.east, "--writer", p.layout["clusters"]["east"]["peer"])
        keeps_its_rate(p, "with a new standby")
        return "neither first copy slowed the producer"


main(check)
