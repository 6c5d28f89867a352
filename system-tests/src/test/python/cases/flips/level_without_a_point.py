"""A commit is stuck between its markers, so the recovery point stands still. The link degrades, and the writer alone makes a
topic, takes an offset and deletes records. The standby must become level all the same, and a lossless failover must keep
all of that, finish the commit, and bring no deleted record back."""

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, committed, create_topic, main, named, need, pair, read, until, write
from linking import commit
from logs import configure, extent, trim
from nodes import nodes
from ordered import is_in_order
from synchronous import await_zero_loss, make_synchronous, protection

DEBIT, CREDIT = "debit", "credit"


def stick_a_commit(p, second):
    settings = {"bootstrap.servers": p.east, "transactional.id": "teller", "transaction.timeout.ms": 600_000}
    producer = Producer({**settings, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    for topic in (DEBIT, CREDIT):
        producer.produce(topic, "paid", partition=0)
    need(producer.flush(60) == 0, "inconclusive: no records")
    p.act("stop", f"east/{second}")
    producer.commit_transaction(120)
    until(lambda: read(p.east, DEBIT), "the first marker")
    need(not read(p.east, CREDIT), "inconclusive: the second marker has landed")


def check():
    with pair(brokers=2) as p:
        first, second = (node["id"] for node in nodes(p, "east"))
        east = admin(p.east)
        for topic in (DEBIT, CREDIT, "purged"):
            create_topic(east, NewTopic(topic, 1, replica_assignment=[[first, second]]))
        configure(p.east, CREDIT, {"min.insync.replicas": "2"})
        make_synchronous(p, "1s")
        write(p.east, "purged", named("r", 0, 10))
        stick_a_commit(p, second)

        p.lag()
        write(p.east, "purged", named("r", 10, 20))
        need(protection(p, p.east) == "degraded", "inconclusive: the link has not degraded")
        create_topic(admin(p.east), NewTopic("fresh", 1, replica_assignment=[[first]]))
        write(p.east, "fresh", ["alone"])
        commit(p.east, "readers", "purged", 17)
        trim(p.east, "purged", 15)
        p.act("heal", "east")
        await_zero_loss(p)
        need(extent(p.west, "purged")[0] < 15 or is_in_order(p, p.west), "inconclusive: the copy has taken its start")

        report, _ = p.fail_over()
        need(report["lossless"], f"the failover had the doubt: {report['doubt']}")
        kept = read(p.west, "purged")
        need(kept == named("r", 15, 20), f"after a deletion below 15, the new writer has {kept}")
        need(read(p.west, "fresh") == ["alone"], "the topic from the degraded period is lost")
        need(committed(p.west, "readers", "purged") == 17, "the offset from the degraded period is lost")
        until(lambda: read(p.west, DEBIT) == read(p.west, CREDIT) == ["paid"], "both halves of the commit")
        return "the standby became level beside a stuck point, and lost nothing"


main(check, mode="async")
