"""Moving applications between links."""

import glob
import json
import threading
import time
from contextlib import ExitStack, contextmanager

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from lib import QUIET, attempt, comes_true, committed, need, read
from nodes import nodes

PARTITIONS = 3
CARDS = ("--topics", "cards.*", "--groups", "cards-.*", "--transactional-ids", "cards-.*")
SPLIT = ("link", "split", "--link", "main", "--into", "cards")
# What a driver logs as it has stored each step. The standby stores the fourth.
STEPS = {
    "draining": ': draining"',
    "closed": ': closed"',
    "asked": ': asked"',
    "decided": "it holds all of the names that move",
    "opened": "it takes the names that the other cluster has",
}


def allow_moves(p):
    for file in glob.glob(f"{p.folder}/*/*/twinlog.properties"):
        with open(file, "a") as out:
            out.write("internal.moves=true\n")


def refusal(cluster, *command):
    done = attempt(*command, "--bootstrap-server", cluster)
    need(done.returncode == 1, f"{command} exited {done.returncode}: {done.stdout} {done.stderr}")
    return done.stderr


def selections(cluster):
    """Each link's patterns, or None while the cluster does not answer."""
    done = attempt("link", "list", "--bootstrap-server", cluster, "--json")
    links = json.loads(done.stdout)["links"] if done.returncode == 0 else None
    return links and {link["name"]: (link["topics"], link["groups"], link.get("transactional_ids")) for link in links}


def events(p, cluster, link):
    return [event["kind"] for event in p.command("history", cluster, "--link", link)["events"]]


@contextmanager
def at_step(p, cluster, step):
    """Gives a function that returns as soon as that cluster's driver has stored the step, or False once it is too late."""
    with ExitStack() as files:
        logs = [files.enter_context(open(f"{node['dir']}/node.log")) for node in nodes(p, cluster)]
        for log in logs:
            log.seek(0, 2)

        def reached(is_over):
            while True:
                over = is_over()
                if any(STEPS[step] in log.read() for log in logs):
                    return True
                if over:
                    return False
                time.sleep(0.002)

        yield reached


def names(application):
    return (
        "--topics",
        f"{application}\\..*",
        "--groups",
        f"{application}-.*",
        "--transactional-ids",
        f"{application}-.*",
    )


class Pipeline(threading.Thread):
    """Writes each number to all partitions of its application's topic, and commits the count as an offset."""

    def __init__(self, p, application, index):
        super().__init__(daemon=True)
        self.servers, self.topic, self.id = p.clients, f"{application}.out", f"{application}-{index}"
        self.done, self.stopped, self.failure = 0, False, None
        self.start()

    def run(self):
        settings = {"bootstrap.servers": self.servers, **QUIET}
        group = Consumer({**settings, "group.id": self.id}).consumer_group_metadata()
        producer = Producer({**settings, "transactional.id": self.id, "linger.ms": 0})
        try:
            producer.init_transactions()
            while not self.stopped:
                producer.begin_transaction()
                for partition in range(PARTITIONS):
                    producer.produce(self.topic, f"{self.id}:{self.done}", partition=partition)
                producer.flush()
                producer.send_offsets_to_transaction([TopicPartition(self.topic, 0, self.done + 1)], group)
                if not self.stopped:
                    producer.commit_transaction()
                    self.done += 1
        except KafkaException as failure:
            self.failure = failure


def go_on(pipelines, when):
    goals = {each: each.done + 3 for each in pipelines}
    moving = comes_true(lambda: all(each.done >= goal for each, goal in goals.items()))
    need(moving, f"{when}: {[(each.id, each.done, each.failure) for each in pipelines]}")


def check_whole(cluster, pipeline, least):
    logs = [read(cluster, pipeline.topic, partition) for partition in range(PARTITIONS)]
    own = [[value for value in log if value.startswith(f"{pipeline.id}:")] for log in logs]
    offset = committed(cluster, pipeline.id, pipeline.topic)
    wanted = [f"{pipeline.id}:{n}" for n in range(offset)]
    need(all(log == wanted for log in own), f"{pipeline.id} has the offset {offset}, and {list(map(len, own))} results")
    need(offset >= least, f"{pipeline.id} has kept {offset} of the {least} that it had committed before the move")
    return f"{pipeline.id} {least}/{offset}/{pipeline.done}"
