"""One broker of the standby has the only copy of a plain pipeline's results. It loses their tail with its power, and is still
down at the failover. The group must not resume beyond the results that are left.
That a group without results goes back too is an open bug."""

import glob
import os
import signal
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, Short, admin, create_topic, main, named, need, pair, read, until, write
from logs import commit, state
from nodes import pids
from polling import stored

# Longer than two sweeps of the marks.
MARKED = 25


def check():
    with pair("--combined", brokers=2) as p:
        east, west = admin(p.east), admin(p.west)
        create_topic(east, NewTopic("t", 2, 1))
        until(lambda: "t" in west.list_topics(timeout=30).topics, "the topic on the standby")
        placed = {each.replicas[0]: index for index, each in west.list_topics("t", 30).topics["t"].partitions.items()}
        need(len(placed) == 2, "inconclusive: both partitions are on one broker")
        inputs, results = placed[201], placed[202]
        write(p.east, "t", named("i", 0, 20), inputs)
        write(p.east, "t", named("i", 0, 10), results)
        pipeline = Consumer({"bootstrap.servers": p.east, "group.id": "g", **QUIET})
        pipeline.committed([TopicPartition("t", inputs)], 60)
        pipeline.commit(offsets=[TopicPartition("t", inputs, 10)], asynchronous=False)
        commit(p.east, "bystander", "t", 5)
        p.settle()
        until(lambda: stored(p.west, "g", "t", inputs) == 10, "the first commit on the standby")
        [folder] = glob.glob(f"{p.folder}/west/202/**/t-{results}", recursive=True)
        [segment] = glob.glob(f"{folder}/*.log")
        synced = os.path.getsize(segment)
        # Connected in advance, so that the next sweep seldom comes between the results and the kill.
        producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
        producer.list_topics("t", 30)
        watcher = Consumer({"bootstrap.servers": p.west, "group.id": "g", **QUIET})
        watcher.committed([TopicPartition("t", inputs)], 60)
        time.sleep(MARKED)

        for value in named("i", 10, 20):
            producer.produce("t", value, partition=results)
        need(producer.flush(60) == 0, "inconclusive: the results were not written")
        commit(p.east, "bystander", "t", 10)
        pipeline.commit(offsets=[TopicPartition("t", inputs, 20)], asynchronous=False)
        until(
            lambda: watcher.committed([TopicPartition("t", inputs)], 60)[0].offset == 20,
            "the second commit on the standby",
        )
        os.kill(pids(p, "west")[1], signal.SIGKILL)
        p.act("kill", "west/202")
        os.truncate(segment, synced)
        alive = f"127.0.0.1:{p.layout['clusters']['west']['brokers'][0]['ports']['DIRECT']}"
        until(lambda: state(alive, "t", results).leader < 0, "the broker is fenced", 90)
        report, _ = p.fail_over()
        need(report["pending"], "inconclusive: no partition stayed closed")
        at = stored(alive, "g", "t", inputs)
        if at <= 10:
            need(stored(alive, "bystander", "t") == 10, "a group without results went back too")
            return f"the group resumes at {at}"

        # A sweep may have marked the results just in time, and then their partition stays closed.
        p.act("start", "west/202")
        producer = Producer({"bootstrap.servers": p.west, **QUIET})
        producer.produce("t", "after", partition=results)
        if producer.flush(90):
            return "the short partition stays closed"
        raise Short(f"the group resumes at {at}, and the results are {read(p.west, 't', results)}")


main(check, known="^a group without results", race=True, mode="async")
