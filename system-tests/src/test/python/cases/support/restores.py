"""For cases in which the writer is restored, or loses the ends of its logs."""

import time
from contextlib import suppress

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import OffsetSpec

from lib import admin, attempt, named, need, pair, read, until, write
from nodes import checked


def await_problem(cluster, code, *logs):
    """Until `check` names these logs under that code."""

    def names_them():
        texts = [problem for problem in checked(cluster)[1].split(" | ") if problem.startswith(f"{code}:")]
        return any(all(log in text for log in logs) for text in texts)

    until(names_them, f"{code} for {logs}", 90)


def shown(servers, group, topic):
    """Whichever of the topic's end and the group's offset a cluster gives within 5 s, once the topic has a leader."""
    client, partition = admin(servers), TopicPartition(topic, 0)
    until(lambda: client.list_topics(timeout=30).topics[topic].partitions[0].leader >= 0, "a leader")
    end = client.list_offsets({partition: OffsetSpec.latest()}, request_timeout=5)[partition]
    offsets = client.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group, [partition])], request_timeout=5)
    found = {}
    with suppress(KafkaException, TimeoutError):
        found["end"] = end.result(10).offset
    with suppress(KafkaException, TimeoutError):
        found["offset"] = offsets[group].result(10).topic_partitions[0].offset
    return found


def accept_loss(p, *logs):
    """The operator's word for the writer's logs, once the standby has found these short."""
    await_problem(p.east, "writer-short", *logs)
    p.command("link accept-restore", p.east)


def restore_without_controller(cluster):
    """Backs the writer up, writes on and restores it, all while one cluster's controller is away."""
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.settle()
        controller = f"{cluster}/{p.layout['clusters'][cluster]['controllers'][0]['id']}"
        # A backup would wake a frozen node of its cluster.
        p.act("pause" if cluster == "west" else "kill", controller)
        time.sleep(2)
        p.act("backup", "east")
        time.sleep(3)
        write(p.east, "t", named("later", 0, 100), **{"enable.idempotence": False})
        until(lambda: len(read(p.west, "t")) == 110, "the standby has the records")
        p.act("restore", "east")
        if cluster == "west":
            p.act("resume", controller)
        p.act("start", "east")
        until(
            lambda: "copies-differ" in checked(p.west)[1] or len(read(p.west, "t")) < 110, "the logs are compared", 90
        )
        left = len(read(p.west, "t"))
        saved = len(attempt("quarantine", "export", "--bootstrap-server", p.west).stdout.splitlines())
        need(left == 110, f"the standby has {left} of 110 acknowledged records, and {saved} are in quarantine")
        return "the restore is noticed, and the standby keeps its copy"
