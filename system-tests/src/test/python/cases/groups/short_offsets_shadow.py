"""Two exactly-once pipelines have handled their inputs, and the recovery point covers them. The standby then loses the
tail of its offsets shadow, as at a loss of power, and the writer dies. The coordinator of "a" still has the last offset, and
that of "b" has lost it too. Each input must keep its one result, so "b" is stopped until its offset is set. So is
"c", of which only a plain commit is left, as after a switchover, and "d", of which nothing is left.
That "a" is stopped too is an open bug."""

import glob
import os

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, KafkaException, Producer, TopicPartition

from lib import QUIET, admin, attempt, main, named, need, pair, read, until, write
from logs import commit
from polling import stored

INPUTS = 40
SHADOW, OFFSETS = "__twinlog.*.offsets", "__consumer_offsets"


def run_pipeline(servers, group, inputs):
    """Returns the error that stopped it."""
    settings = {"bootstrap.servers": servers, **QUIET}
    consumer = Consumer({**settings, "group.id": group, "enable.auto.commit": False})
    producer = Producer({**settings, "transactional.id": group})
    producer.init_transactions(90)
    try:
        for offset in inputs:
            producer.begin_transaction()
            producer.produce(group, f"v{offset}")
            done = [TopicPartition("in", 0, offset + 1)]
            producer.send_offsets_to_transaction(done, consumer.consumer_group_metadata(), 60)
            producer.commit_transaction(60)
    except KafkaException as stopped:
        return stopped.args[0].code()
    finally:
        consumer.close()


def held(p):
    problems = p.command("status", p.west)["problems"]
    return [problem for problem in problems if problem["code"] == "group_behind_results"]


def segment(p, topic, group):
    """A name of one letter is its own hash."""
    count = len(glob.glob(f"{p.folder}/west/**/__consumer_offsets-*", recursive=True))
    [file] = glob.glob(f"{p.folder}/west/**/{topic}-{ord(group) % count}/*.log", recursive=True)
    return file


def check():
    with pair("--combined") as p:
        p.topics(**{"in": 1, "a": 1, "b": 1, "c": 1, "d": 1})
        write(p.east, "in", named("v", 0, INPUTS))
        p.settle()
        commit(p.east, "c", "in", 0)
        until(lambda: stored(p.west, "c", "in") == 0, "the plain commit crosses")
        files = [segment(p, topic, group) for topic in (SHADOW, OFFSETS) for group in "cd"]
        left = {file: os.path.getsize(file) for file in files}
        for group in "abcd":
            run_pipeline(p.east, group, range(INPUTS))
            until(lambda: stored(p.west, group, "in") == INPUTS == len(read(p.west, group)), "the standby has it all")
        p.act("kill", "west")
        p.act("kill", "east")
        for file in (segment(p, SHADOW, "a"), segment(p, SHADOW, "b"), segment(p, OFFSETS, "b")):
            left[file] = os.path.getsize(file) // 2
        for file, size in left.items():
            os.truncate(file, size)
        p.act("start", "west")
        until(lambda: attempt("failover", "--bootstrap-server", p.west).returncode == 0, "the failover", 120)

        need(stored(p.west, "a", "in") == INPUTS, "a short shadow took back an offset that the coordinator had")
        for group in "bcd":
            error = run_pipeline(p.west, group, range(max(0, stored(p.west, group, "in")), INPUTS))
            need(error == KafkaError.POLICY_VIOLATION, f"{group} handled inputs again that have results: {error}")
        until(lambda: any("b, c, d" in problem["text"] for problem in held(p)), "status names the groups")
        stops_a = any("wait: a," in problem["text"] for problem in held(p))

        west = admin(p.west)
        write(p.west, "in", named("v", INPUTS, INPUTS + 1))
        for group in "abcd":
            place = ConsumerGroupTopicPartitions(group, [TopicPartition("in", 0, INPUTS)])
            west.alter_consumer_group_offsets([place])[group].result(30)
            error = run_pipeline(p.west, group, range(stored(p.west, group, "in"), INPUTS + 1))
            need(error is None, f"{group} is still stopped: {error}")
            until(lambda: f"v{INPUTS}" in read(p.west, group), "the last result")
            need(read(p.west, group) == named("v", 0, INPUTS + 1), f"{group} has results twice")
        until(lambda: not held(p), "status names no group")
        need(not stops_a, "a pipeline that lost nothing was stopped")
        return "each input keeps its one result"


main(check, known="^a pipeline that lost nothing", mode="async")
