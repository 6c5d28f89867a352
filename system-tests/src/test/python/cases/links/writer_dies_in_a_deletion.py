"""The writer dies in the middle of a topic's deletion, twice, and nobody repeats the request. After each lossless failover
the topic must be gone, or whole: with its group's offset, and its part of a commit that was confirmed meanwhile.
It then dies in a deletion of records that the standby has stored, and must not serve them when it returns. Kafka Streams'
purge it returns without, and a switchover must keep those records."""

import signal
import struct
import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from deleting import Deletion, kept_copies, plain_failover, send_signal, topic_names
from lib import (
    QUIET,
    admin,
    attempt,
    comes_true,
    committed,
    create_topic,
    expect,
    main,
    need,
    pair,
    patiently,
    read,
    say,
    until,
    write,
)
from linking import commit
from nodes import metadata_log, nodes
from stranded import CARDS, TOPIC, fetch
from synchronous import Attempt, await_zero_loss, make_synchronous
from wire import Wire, text

PURGED = "app-cards-repartition"


def controllers(p, cluster):
    return p.layout["clusters"][cluster]["controllers"]


def has_log(p, cluster, topic):
    return Path(nodes(p, cluster)[0]["log_dir"], f"{topic}-0").exists()


def await_no_log(p, cluster, topic, seconds):
    end = time.monotonic() + seconds
    while has_log(p, cluster, topic) and time.monotonic() < end:
        time.sleep(0.002)


def transfer(producer, name):
    producer.begin_transaction()
    for topic in ("debits", "credits"):
        producer.produce(topic, name, partition=0)
    need(producer.flush(60) == 0, "inconclusive: the writes failed")


def before_the_standby_has_deleted(p):
    """Its controller is down, while its brokers go on copying records."""
    producer = Producer(
        {"bootstrap.servers": p.east, "transactional.id": "bank", "transaction.timeout.ms": 600_000, **QUIET}
    )
    producer.init_transactions(60)
    transfer(producer, "first")
    producer.commit_transaction(60)
    patiently(lambda: commit(p.east, "billing", "credits", 1))
    transfer(producer, "second")
    send_signal(controllers(p, "west"))
    deletion = Deletion(nodes(p, "east")[0], "credits")
    await_no_log(p, "east", "credits", 10)
    committing = Attempt(lambda: producer.commit_transaction(60))
    until(committing.succeeded, "the commit")
    time.sleep(2)
    send_signal(nodes(p, "east") + controllers(p, "east"))
    p.act("start", "west")
    need(deletion.code != 0, "the deletion was confirmed without the standby")
    need(plain_failover(p.west), "inconclusive: the failover is not lossless")
    need("credits" in topic_names(p.west), "inconclusive: the deletion crossed")
    offset = committed(p.west, "billing", "credits")
    until(lambda: len(read(p.west, "debits")) == 2, "the commit's markers")
    end = time.monotonic() + 20
    while (credits := read(p.west, "credits")) != ["first", "second"] and time.monotonic() < end:
        time.sleep(0.3)
    need(
        (offset, credits) == (1, ["first", "second"]),
        f"the topic stays, with {offset} for its group's confirmed offset 1, and {credits} of two confirmed commits",
    )
    rejoin(p, "east")
    need(read(p.east, "credits") == credits, "the old writer went on with the deletion")


def after_the_standby_has_deleted(p):
    """The writer dies while the standby's word is on the line."""
    Deletion(nodes(p, "west")[0], "credits")
    await_no_log(p, "east", "credits", 60)
    send_signal(nodes(p, "west") + controllers(p, "west"))
    need(not has_log(p, "east", "credits"), "inconclusive: the standby did not delete the topic")
    say("the writer still had the topic:", has_log(p, "west", "credits"))
    need(plain_failover(p.east), "inconclusive: the failover is not lossless")
    need("credits" not in topic_names(p.east), "the topic is back")
    rejoin(p, "west")
    lost = attempt("lost", "--bootstrap-server", p.west)
    need(lost.returncode == 0 and "left 0 records gone" in lost.stdout, f"the deletion counts as a loss: {lost.stdout}")
    need("credits" not in topic_names(p.west), "the old writer still has the topic")
    until(lambda: kept_copies(p, p.east).get("credits", {}).get("groups") == 1, "the kept copy, with its offset")
    create_topic(admin(p.east), NewTopic("credits", 1, 1))
    offset = committed(p.east, "billing", "credits")
    need(offset < 0, f"a new topic of that name begins with the old one's offset, {offset}")


def in_a_deletion_of_records(p):
    """The standby's controller sleeps until the writer is dead, and then stores the new start."""
    p.topics(**{PURGED: 1, TOPIC: 1})
    for topic in PURGED, TOPIC:
        write(p.east, topic, CARDS)
    await_zero_loss(p)
    send_signal(controllers(p, "west"), signal.SIGSTOP)
    streams = Wire(p.east)
    streams.client_id = "app-admin"
    parts = (text(topic) + struct.pack(">iiq", 1, 0, offset) for topic, offset in ((PURGED, 3), (TOPIC, 4)))
    body = struct.pack(">i", 2) + b"".join(parts) + struct.pack(">i", 30_000)
    Attempt(lambda: streams.error(21, 1, body, 0))
    expect(comes_true(lambda: b"withheld." in metadata_log(p, "east"), 20), "the writer notes nothing")
    time.sleep(2)
    send_signal(nodes(p, "east"))
    send_signal(controllers(p, "west"), signal.SIGCONT)
    until(lambda: b'"start":{"offset":3' in metadata_log(p, "west"), "the standby stores the start")
    p.act("kill", "east/101")
    p.act("start", "east")
    until(lambda: fetch(p.east, 4) == 0, "the writer serves again", 90)
    expect(fetch(p.east, 3) != 0, "the writer serves records that a failover would delete")
    await_zero_loss(p)
    need(read(p.east, PURGED) == CARDS, "inconclusive: the writer purged the records")
    comes_true(lambda: b'"start":{"offset":0' in metadata_log(p, "west"), 30)
    p.command("switchover", p.west)
    need(read(p.west, PURGED) == CARDS, "a switchover deleted records that the writer still served")
    need(read(p.west, TOPIC) == CARDS[4:], "the records that the writer withheld are back")


def rejoin(p, cluster):
    p.act("start", cluster)
    until(lambda: attempt("rejoin", "--bootstrap-server", getattr(p, cluster)).returncode == 0, "the rejoin")
    await_zero_loss(p)


def check():
    with pair("--mode", "sync", "--set", "auto.create.topics.enable=false", rtt_ms=150) as p:
        p.topics(debits=1, credits=1)
        await_zero_loss(p)
        make_synchronous(p, "never")
        before_the_standby_has_deleted(p)
        after_the_standby_has_deleted(p)
        in_a_deletion_of_records(p)
        return "the topic was whole after one failover, and gone after the other"


main(check)
