"""A switchover takes producers to the other cluster, where they go on with a second link before the first has rejoined.
The second link's lossless failover must take over what they did there.
That switchover also aborts a transaction from before the links, whose offsets must not stay open."""

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, Short, main, need, pair, read, until, write
from linking import await_ready, create_topics, link
from misspelling import before_west
from settling import Payer
from wire import Wire


def await_zero_loss(p, name):
    def is_level(cluster):
        status = p.command("status", cluster, "--link", name)
        return status["protection"] == "zero-loss" and status["phase"].lower() != "rejoining"

    until(lambda: is_level(p.east) and is_level(p.west), f"zero loss on {name}")


def begin(producer, topic, sequence):
    need(producer.add(topic) == 0, f"{producer.name} cannot add {topic}")
    until(lambda: producer.produce(topic, sequence) == 0, f"the record of {producer.name} in {topic}")


def commit(producer, topic, sequence):
    begin(producer, topic, sequence)
    need(producer.end(True) == 0, f"{producer.name} cannot commit to {topic}")


def readers(servers):
    return Consumer({"bootstrap.servers": servers, "group.id": "readers", **QUIET})


def hold_offset(p):
    settings = {"bootstrap.servers": p.east, "transactional.id": "early", "transaction.timeout.ms": 600_000}
    producer = Producer({**settings, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition("a", 0, 1)], readers(p.east).consumer_group_metadata(), 60)
    return producer


def check():
    with pair("--no-link") as p:
        line = before_west(p)
        create_topics(p, "a", "b")
        early = hold_offset(p)
        for name, topic, group in (("moves-last", "a", "readers"), ("moves-first", "b", "none")):
            link(p, name, "--topics", topic, "--groups", group, "--mode", "sync", "--degrade-after", "never")
            await_ready(p.west, name)
        p.command("switchover", p.west, "--link", "moves-first")
        await_zero_loss(p, "moves-first")
        undecided, restarted = Wire(p.east, name="undecided"), Wire(p.east, name="restarted")
        for producer in (undecided, restarted):
            need(producer.start() == 0, f"inconclusive: {producer.name} cannot start")
            commit(producer, "a", 0)
        until(lambda: len(read(p.east, "a")) == 2, "both commits' markers")
        # Under version 2 each commit raises the epoch.
        paid, paying = (Payer(p.east, name, 2, "a").pay() for name in ("paid", "paying"))
        until(lambda: len(read(p.east, "a")) == 4, "their markers")
        zombie = Wire(p.east, restarted.producer_id, restarted.epoch, restarted.name)

        line.hidden, line.only_beside = {b"moves-last"}, b"DescribeSources"
        p.command("switchover", p.west, "--link", "moves-last", "--abort-open-transactions")
        for producer in (undecided, restarted):
            producer.move(p.west)
        need(restarted.start() == 0 and restarted.producer_id == zombie.producer_id, "inconclusive: no new epoch")
        commit(restarted, "b", 0)
        until(lambda: read(p.west, "b"), "the commit's marker")
        for payer in (paid, paying):
            payer.move(p.west)
            payer.topic, payer.epoch = "b", payer.epoch + 1
        paid.pay()
        until(lambda: len(read(p.west, "b")) == 2, "the second commit's marker")
        paying.begin()
        begin(undecided, "b", 0)

        p.act("kill", "west")
        for name in ("moves-first", "moves-last"):
            p.command("failover", p.east, "--link", name)
        for producer in (undecided, restarted):
            producer.move(p.east)
        need(undecided.end(True) != 0, "the commit of an aborted transaction succeeded")
        answers = [payer.repeat(p.east) for payer in (paid, paying)]
        need(answers == ["confirmed", "abortable"], f"under version 2, a commit and an open transaction are {answers}")
        need(zombie.add("b") != 0, "a fenced instance is back")
        commit(restarted, "b", 1)
        write(p.east, "b", ["end"])
        until(lambda: "end" in read(p.east, "b"), "the end of every transaction")
        need(read(p.east, "b") == ["r0", "r0", "r1", "end"], f"{read(p.east, 'b')} are committed")

        try:
            [stored] = readers(p.east).committed([TopicPartition("a", 0)], 60)
        except KafkaException:
            raise Short(f"the offset of {early} stays open") from None
        need(not stored.error and stored.offset != 1, f"the aborted offset is {stored}")
        return "the failover took over both"


main(check, mode="async")
