"""Two librdkafka producers, which use transaction version 1, lose commits in an ordinary failover.

One's last commit was acknowledged, but its marker never reached a stopped broker. The other had gone on to a transaction
that was still open. `lost` must count both commits, and a replay must put them back whole, without the open one.
"""

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from books import brief, come_back, create, fail_over, lost, replay, settle, stop_mirroring, values
from lib import QUIET, admin, main, need, pair, until


def begin(p, name, topics, value):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    send(producer, topics, value)
    return producer


def send(producer, topics, value):
    producer.begin_transaction()
    for topic in topics:
        producer.produce(topic, value)
    need(producer.flush(30) == 0, "inconclusive: a write failed")


def check():
    with pair(brokers=3) as p:
        east, west = admin(p.east), admin(p.west)
        fees = NewTopic("fees", 1, replica_assignment=[[103]], config={"min.insync.replicas": "1"})
        east.create_topics([fees])["fees"].result(30)
        create(p, "pay")
        until(lambda: "fees" in west.list_topics(timeout=10).topics, "the topic on the standby")
        settle(p, "west")
        stop_mirroring(p, "east")
        busy = begin(p, "busy", ["pay"], "busy")
        busy.commit_transaction(30)
        send(busy, ["pay"], "unfinished")
        unmarked = begin(p, "unmarked", ["pay", "fees"], "unmarked")
        p.act("stop", "east/103")
        unmarked.commit_transaction(30)
        fail_over(p, "east")
        come_back(p, "east")

        code, report = lost(p, "west")
        replayed = replay(p, "east", "west", "--all", "--transactions", "committed")
        back = sorted(values(p.west, "pay")), values(p.west, "fees")
        need(
            (code, report["records"], replayed[0], back) == (0, 3, 0, (["busy", "unmarked"], ["unmarked"])),
            f"lost exits {code} with {brief(report)}; the replay gives {replayed}, and puts back {back}",
        )
        return "both commits are listed and put back"


main(check, mode="async")
