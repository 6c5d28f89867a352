"""A secured clone, cut while a pipeline runs, has whole transactions and their offsets. Nothing done on it reaches the pair."""

import glob
import hashlib
import json
import os
import signal
import threading
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from lib import attempt, create_topic, main, named, need, pair, say, twinlog, until, write
from secured import Keys

FILLER = "x" * 1000


def read(settings, topic):
    """Without commits, and only what was committed. Its end shows that no transaction was left open."""
    consumer = Consumer({**settings, "group.id": "probe", "enable.auto.commit": False, "enable.partition.eof": True})
    consumer.assign([TopicPartition(topic, index, -2) for index in (0, 1)])
    logs, ended, limit = ([], []), set(), time.monotonic() + 60
    while len(ended) < 2:
        need(time.monotonic() < limit, f"{topic} could not be read to its end")
        message = consumer.poll(0.3)
        if message and message.error() is None:
            logs[message.partition()].append(message.value().decode().removesuffix(FILLER))
        elif message is not None and message.error().code() == KafkaError._PARTITION_EOF:
            ended.add(message.partition())
    consumer.close()
    return logs


class Pipeline(threading.Thread):
    """Copies each order to both partitions of the results, in a transaction with its offset."""

    def __init__(self, settings):
        super().__init__(daemon=True)
        self.settings, self.count, self.stopping = settings, 0, False
        self.start()

    def run(self):
        producer = Producer({**self.settings, "transactional.id": "pipeline"})
        producer.init_transactions(60)
        consumer = Consumer(
            {**self.settings, "group.id": "pipeline", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
        )
        consumer.subscribe(["orders"])
        while not self.stopping:
            order = consumer.poll(0.2)
            if order and order.error() is None:
                producer.begin_transaction()
                for index in (0, 1):
                    producer.produce("results", order.value(), partition=index)
                after = [TopicPartition("orders", 0, order.offset() + 1)]
                producer.send_offsets_to_transaction(after, consumer.consumer_group_metadata(), 60)
                producer.commit_transaction(60)
                self.count += 1
        consumer.close()

    def advance(self):
        goal = self.count + 5
        until(lambda: self.count >= goal, "five more transactions")

    def stop(self):
        self.stopping = True
        self.join()


def digests(files):
    return {file: hashlib.sha256(open(file, "rb").read()).hexdigest() for file in files}


def shared_files(p):
    logs = [file for node in p.layout["clusters"]["west"]["brokers"] for file in glob.glob(f"{node['log_dir']}/*/0*")]
    return [file for file in logs if os.stat(file).st_nlink > 1]


def crash(clone):
    for node in clone["nodes"]:
        pid = int(open(f"{node['folder']}/served").read())
        os.kill(pid, signal.SIGKILL)
        until(lambda pid=pid: not glob.glob(f"/proc/{pid}/task/*/fd/*"), "the clone's node ended")


def is_denied(settings, topic):
    errors = []
    producer = Producer(settings)
    producer.produce(topic, b"denied", on_delivery=lambda error, _: errors.append(error))
    producer.flush(30)
    return errors[0] is not None and errors[0].code() == KafkaError.TOPIC_AUTHORIZATION_FAILED


def check():
    with pair("--secured", "--mode", "sync", brokers=2, rtt_ms=10) as p:
        keys = Keys(p)
        p.command("link alter", p.east, "--degrade-after", "never", *keys.operator)
        for user in ("alice", "mallory"):
            keys.set_password("east", user, "secret")
        for kind in ("TOPIC", "GROUP", "TRANSACTIONAL_ID"):
            keys.grant("east", "alice", kind, "*")
        for topic in ("orders", "results", "pending"):
            create_topic(keys.root["east"], NewTopic(topic, 2, 2))
        until(
            lambda: len(keys.grants("west", "alice")) == 3 and keys.logs_in("west", "mallory", "secret"),
            "users on west",
        )
        login = keys.login("alice", "secret")
        real = {"bootstrap.servers": p.clients, **login}
        orders = named("order", 0, 5000)
        write(p.clients, "orders", [order + FILLER for order in orders], **login)
        undecided = Producer({**real, "transactional.id": "undecided", "transaction.timeout.ms": 600_000})
        undecided.init_transactions(60)
        undecided.begin_transaction()
        undecided.produce("pending", b"undecided", partition=0)
        undecided.flush(30)
        production = Pipeline(real)
        production.advance()
        until(lambda: p.command("status", p.west, *keys.operator)["protection"] == "zero-loss", "zero loss")
        acknowledged = production.count

        clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))
        say("the clone serves")
        undecided.commit_transaction(60)
        rehearsed = {"bootstrap.servers": clone["bootstrap_servers"], **login}
        first, second = read(rehearsed, "results")
        need(first == second == orders[: len(first)], f"the clone tore a transaction: {len(first)} and {len(second)}")
        need(len(first) >= acknowledged, f"the clone has {len(first)} of {acknowledged} earlier transactions")
        pipeline = Pipeline(rehearsed)
        pipeline.advance()
        pipeline.stop()
        expected = orders[: len(first) + pipeline.count]
        until(lambda: read(rehearsed, "results") == (expected, expected), "each result once on the clone")
        write(clone["bootstrap_servers"], "pending", ["rehearsed"], **login)
        need(read(rehearsed, "pending")[0] == ["rehearsed"], "the open transaction was not aborted on the clone")
        need(is_denied({**rehearsed, **keys.login("mallory", "secret")}, "orders"), "the clone has no ACLs")

        shared = digests(shared_files(p))
        need(shared, "inconclusive: the clone shares no file")
        crash(clone)
        p.command("rehearsal serve", p.west, "--heap", "512m", *keys.operator)
        need(read(rehearsed, "orders")[0] == orders, "the clone lost records in its crash")
        destroyer = AdminClient(rehearsed)
        destroyer.delete_topics(["orders"])["orders"].result(30)
        production.advance()
        production.stop()
        need(digests(shared) == shared, "the clone changed the standby's files")

        p.act("kill", "east")
        need(p.command("failover", p.west, *keys.operator)["lossless"], "the failover was not lossless")
        write(clone["bootstrap_servers"], "pending", ["rehearsed"], **login)
        need("rehearsal" in keys.problems("west", "main")[1], "check does not name the rehearsal")
        report = p.command("rehearsal discard", p.west, *keys.operator)
        need(report["deleted"] == ["orders"], f"the report misses the deleted topic: {report}")
        west = {"bootstrap.servers": p.west, **login}
        need(read(west, "orders")[0] == orders, "the new writer lacks orders")
        until(lambda: read(west, "results") == (orders[: production.count],) * 2, "production's results on west")
        need(read(west, "pending")[0] == ["undecided"], "the rehearsal reached the new writer")

        need(report == p.command("rehearsal report", p.west, *keys.operator), "the report was not kept")
        run = {
            "group": "pipeline",
            "topic": "orders",
            "partitions": 1,
            "first_offset": len(first),
            "last_offset": len(expected),
        }
        need(report["groups"] == [run] and report["written"]["pending"] == 2, f"the report misses what ran: {report}")
        need(
            report["state"] == "ended" and report["failover"]["lossless"] and report["ordered_by"] == "User:operator",
            f"{report}",
        )
        need(not any(os.path.exists(node["folder"]) for node in clone["nodes"]), "the clone's files are left")
        try:
            AdminClient(rehearsed).list_topics(timeout=2)
            need(False, "the clone still serves")
        except KafkaException:
            return attempt("rehearsal", "report", "--bootstrap-server", p.west, *keys.operator).stdout


main(check)
