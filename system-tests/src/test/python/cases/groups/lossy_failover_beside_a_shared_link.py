"""Three asynchronous links share a listener. West writes "cards", whose groups read a topic of "main". That loses records with east,
and may not fail over without "bulk". A commit from before the failover must not make its group skip the new records, and a
running member must read them all."""

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, attempt, comes_true, main, missing, named, need, pair, read, until, write
from linking import await_ready, create_topics
from polling import stored
from straddling import allow_sharing, follow

TOPIC = "main.t"
FIRST = TopicPartition(TOPIC, 0)


def member(p, group):
    settings = {"group.id": group, "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    consumer = Consumer({"bootstrap.servers": p.clients, **settings, **QUIET})
    consumer.subscribe([TOPIC])
    return consumer


def reads_up_to(consumer, last, seen):
    records = []

    def take():
        records.extend(record for record in consumer.consume(1000, 0.2) if not record.error())
        return records and records[-1].value().decode() == last

    reached = comes_true(take, 90)
    seen.extend(record.value().decode() for record in records)
    return records if reached else None


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, TOPIC, "bulk.t")
        allow_sharing(p)
        follow(p, "main")
        follow(p, "bulk", "--transactional-ids", "")
        # West is never promoted for this link, which so has no cuts of its own.
        follow(p, "cards", "--transactional-ids", "", way=("west", "east"))
        write(p.clients, TOPIC, named("kept", 0, 100))
        await_ready(p.west, "main", "bulk")
        until(lambda: len(read(p.west, TOPIC)) == 100, "the records on the standby")

        p.lag()
        write(p.clients, TOPIC, named("lost", 0, 100))
        running, seen = member(p, "cards-running"), []
        need(
            records := reads_up_to(running, "lost99", seen),
            "a group of one cluster cannot read the other behind a cut line",
        )
        old_position = TopicPartition(TOPIC, 0, records[-1].offset() + 1, leader_epoch=records[-1].leader_epoch())
        p.act("kill", "east")

        alone = attempt("failover", "--bootstrap-server", p.west, "--link", "main")
        need(alone.returncode == 1 and "groups of bulk" in alone.stderr, f"main may fail over alone: {alone.stderr}")
        p.command("failover", p.west, "--all-links")
        cut = len(read(p.west, TOPIC))
        need(cut == 100, "inconclusive: nothing was lost")
        new = named("new", 0, 300)
        write(p.clients, TOPIC, new)

        late = Consumer({"bootstrap.servers": p.clients, "group.id": "cards-late", **QUIET})
        late.committed([FIRST], 60)
        late.commit(offsets=[old_position], asynchronous=False)
        offset = stored(p.west, "cards-late", TOPIC)
        need(offset == cut, f"with the cut at {cut}, a commit from before the failover left the group at {offset}")
        reads_up_to(running, new[-1], seen)
        need(not missing(new, seen), f"of the running member's new records, {missing(new, seen)}")
        return "the stale commit was lowered to the cut, and the running member skipped nothing"


main(check, mode="async")
