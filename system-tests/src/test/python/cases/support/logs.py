"""Small helpers for cases about the contents of logs."""

import json
import time

from confluent_kafka import ConsumerGroupTopicPartitions, Producer, TopicPartition
from confluent_kafka.admin import NewTopic, OffsetSpec

from lib import QUIET, admin, attempt, need


def batch(servers, topic, values, **settings):
    """Writes the values as one batch."""
    producer = Producer(
        {"bootstrap.servers": servers, "enable.idempotence": True, "linger.ms": 5000, **QUIET, **settings}
    )
    producer.list_topics(topic, timeout=20)
    time.sleep(0.5)
    for value in values:
        producer.produce(topic, value.encode(), key=value.encode(), partition=0)
    need(producer.flush(40) == 0, f"inconclusive: writes to {topic} failed")


def trim(servers, topic, offset):
    client = admin(servers)
    for done in client.delete_records([TopicPartition(topic, 0, offset)]).values():
        done.result(30)


def extent(servers, topic):
    client = admin(servers)
    return tuple(
        list(client.list_offsets({TopicPartition(topic, 0): spec}).values())[0].result(30).offset
        for spec in (OffsetSpec.earliest(), OffsetSpec.latest())
    )


def commit(servers, group, topic, offset, epoch=None):
    client = admin(servers)
    position = (
        TopicPartition(topic, 0, offset) if epoch is None else TopicPartition(topic, 0, offset, leader_epoch=epoch)
    )
    answer = client.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, [position])])[group].result(30)
    need(not answer.topic_partitions[0].error, f"inconclusive: commit: {answer.topic_partitions[0].error}")


def create(p, name, settings, partitions=1):
    client = admin(p.east)
    client.create_topics([NewTopic(name, partitions, p.brokers, config=settings)])[name].result(30)


def identical(p, cluster):
    done = attempt("verify", "--bootstrap-server", cluster, "--json")
    need(done.returncode == 0, f"verify: {done.stdout[-500:]} {done.stderr[-200:]}")


def exported(cluster):
    import base64

    done = attempt("quarantine", "export", "--bootstrap-server", cluster)
    need(done.returncode == 0, f"export: {done.stderr[-300:]}")
    return [base64.b64decode(json.loads(line)["value"]).decode() for line in done.stdout.splitlines()]
