"""Two plain pipelines make their first commit, the standby loses power, and the writer dies. The standby's coordinator keeps
the commits. Its copy of the results loses them all, and its offsets shadow all that tells of the member's beginning.
Neither may resume beyond its results. The one that uses assign() has no start to go back to, and waits for its operator."""

import glob
import json
import os
import signal
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, attempt, main, missing, named, need, pair, patiently, read, until, write
from logs import commit
from nodes import checked, pids
from polling import is_withheld, stored

INPUTS = named("i", 0, 20)
SHADOW = "__twinlog.*.offsets"
BEGIN = {"member": lambda c: c.subscribe(["in"]), "assigned": lambda c: c.assign([TopicPartition("in", 0)])}


def consume(servers, group, last):
    settings = {"group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    consumer, seen = Consumer({"bootstrap.servers": servers, **settings, **QUIET}), []
    BEGIN[group](consumer)

    def has_read():
        seen.extend(message.value().decode() for message in consumer.consume(100, 0.2) if not message.error())
        return last in seen

    until(has_read, f"{group} reads {last}", 120)
    return consumer, seen


def sizes(p, topic):
    return {file: os.path.getsize(file) for file in glob.glob(f"{p.folder}/west/**/{topic}-*/*.log", recursive=True)}


def check():
    with pair("--set", "group.initial.rebalance.delay.ms=0") as p:
        p.topics(**{"in": 1, "out": 1})
        write(p.east, "in", INPUTS)
        write(p.east, "out", ["earlier"])
        commit(p.east, "idle", "in", 7)
        p.settle()
        until(lambda: stored(p.west, "idle", "in") == 7, "an earlier commit crosses")
        until(lambda: read(p.west, "out"), "an earlier result crosses")
        before, synced = sizes(p, SHADOW), sizes(p, "out")
        consumers = {group: consume(p.clients, group, INPUTS[-1])[0] for group in BEGIN}
        producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
        producer.list_topics("out", 30)
        watchers = [Consumer({"bootstrap.servers": p.west, "group.id": group, **QUIET}) for group in BEGIN]

        def offsets():
            return {each.committed([TopicPartition("in", 0)], 60)[0].offset for each in watchers}

        offsets()
        # Until the recovery point covers the start, so that the shadow is found short.
        time.sleep(15)
        synced.update({file: before[file] for file, size in sizes(p, SHADOW).items() if size > before[file]})
        for value in INPUTS:
            producer.produce("out", value)
        need(producer.flush(60) == 0, "inconclusive: the results were not written")
        for consumer in consumers.values():
            consumer.commit(asynchronous=False)
        until(lambda: offsets() == {len(INPUTS)}, "the commits cross")
        for pid in pids(p, "west"):
            os.kill(pid, signal.SIGKILL)
        for consumer in consumers.values():
            consumer.close()
        p.act("kill", "west")
        p.act("kill", "east")
        for file, size in synced.items():
            os.truncate(file, size)
        for file in glob.glob(f"{p.folder}/west/**/twinlog-boot", recursive=True):
            with open(file, "w") as boot:
                boot.write("before the loss of power")
        p.act("start", "west")
        answers = []

        def has_failed_over():
            answers.append(attempt("failover", "--bootstrap-server", p.west, "--json").stdout)
            return '"partitions"' in answers[-1]

        until(has_failed_over, "the failover", 120)
        report = json.loads(answers[-1])
        if report["pending"]:
            return "a sweep marked the results just in time, so their partition stays closed"
        need(stored(p.west, "idle", "in") == 7, "an earlier commit is gone")
        write(p.west, "in", ["end"])
        named_groups = report["rewound_groups"]
        need(set(BEGIN) <= set(named_groups) and "idle" not in named_groups, f"the report names {named_groups}")
        until(lambda: "assigned" in checked(p.west)[1], "check names the group that waits")
        running = Consumer({"bootstrap.servers": p.clients, "group.id": "assigned", **QUIET})
        with suppress(KafkaException):
            patiently(lambda: running.commit(offsets=[TopicPartition("in", 0, len(INPUTS))], asynchronous=False))
            need(False, "the commit of a consumer that kept its position ended the hold")
        need(is_withheld(p.west, "assigned", "in"), "assigned is given an offset beyond its results")
        commit(p.west, "assigned", "in", 0)
        for group in BEGIN:
            gone = missing(INPUTS, read(p.west, "out") + consume(p.clients, group, "end")[1])
            need(not gone, f"{group} has inputs without a result: {gone}")
        return "every input has its result"


main(check, mode="async")
