"""Consumers read the standby while topics leave their link and come back. None may skip a record, or start over.

`paid` leaves in mid-transaction, so its copy aborts what the writer then commits. The copy of `written` gets records of its
own. That of `trimmed` loses its head, and is copied again. A group that has stopped must go back too.
"""

from confluent_kafka import Producer, TopicPartition

from lib import QUIET, Java, main, missing, named, need, pair, read, until, write
from linking import await_ready, commit, create_topics, link
from logs import extent, trim
from polling import Polling, stored

TOPICS = ("paid", "written", "trimmed")


def start_readers(p, topic):
    settings = {"auto.offset.reset": "earliest", "enable.auto.commit": "false", "isolation.level": "read_committed"}
    java = Java(p, topic, "Reader", p.west, topic, f"group.id={topic}", *(f"{k}={v}" for k, v in settings.items()))
    other = Polling(p.west, "own", lambda c: c.assign([TopicPartition(topic, 0, 0)]), **settings)
    return {(topic, "Java"): java.lines, (topic, "librdkafka"): other.seen}


def check():
    with pair("--no-link") as p:
        link(p, "main", "--groups", "linked")
        create_topics(p, "stays", *TOPICS)
        for topic in TOPICS:
            write(p.east, topic, named("old", 0, 20))
        await_ready(p.west, "main")
        until(lambda: p.command("status", p.west)["partitions"] == 4, "the topics are on the standby")
        readers = {name: seen for topic in TOPICS for name, seen in start_readers(p, topic).items()}

        def await_readers(value, *topics):
            until(lambda: all(value in seen for name, seen in readers.items() if name[0] in topics), value, 120)

        await_readers("old19", *TOPICS)
        trim(p.east, "written", 5)
        payer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 600_000, **QUIET}
        )
        payer.init_transactions(60)
        payer.begin_transaction()
        payer.produce("paid", "debit", partition=0)
        need(payer.flush(60) == 0, "inconclusive: the debit was not written")
        uncommitted = Polling(
            p.west, "own", lambda c: c.assign([TopicPartition("paid", 0, 0)]), **{"isolation.level": "read_uncommitted"}
        )
        until(lambda: "debit" in uncommitted.seen, "the debit has crossed")

        p.command("link alter", p.east, "--exclude-topics", "|".join(TOPICS), "--drop-in-use")
        until(lambda: p.command("status", p.west)["partitions"] == 1, "the topics have left the link")
        for topic in ("paid", "written"):
            write(p.west, topic, named("own", 0, 5))
        await_readers("own4", "paid", "written")
        commit(p.west, "stopped", "paid", extent(p.west, "paid")[1])
        trim(p.west, "trimmed", 10)
        payer.produce("paid", "credit", partition=0)
        payer.commit_transaction(60)
        for topic in TOPICS:
            write(p.east, topic, named("new", 0, 20))

        p.command("link alter", p.east, "--exclude-topics", "", "--discard-differences")
        until(lambda: all(extent(p.west, topic) == extent(p.east, topic) for topic in TOPICS), "level copies", 120)

        def has_ended():
            for topic in TOPICS:
                write(p.east, topic, ["end"])
            return all("end" in seen for seen in readers.values())

        until(has_ended, "the readers reach the end", 120)
        logs = {topic: read(p.east, topic) for topic in TOPICS}
        faults = {
            name: missing(logs[name[0]], seen) or (seen.count("old19") > 1 and "started over")
            for name, seen in readers.items()
        }
        need(not any(faults.values()), f"readers of the standby: {faults}")
        place = stored(p.west, "stopped", "paid")
        need(place == 20, f"the group that had stopped goes on at {place}, and the debit is at 20")
        return "every reader got all of the writer's records, and none started over"


main(check)
