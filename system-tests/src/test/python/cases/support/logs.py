"""Small helpers for cases about the contents of logs."""

import json
import time

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import (
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
    OffsetSpec,
)

from lib import QUIET, admin, attempt, create_topic, need, patiently, read, until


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


def trim(servers, topic, offset, partition=0, seconds=30):
    def delete():
        client = admin(servers)
        for done in client.delete_records([TopicPartition(topic, partition, offset)]).values():
            done.result(30)

    patiently(delete, seconds)


def extent(servers, topic, partition=0, seconds=30):
    """A log's start and end."""

    def ask():
        client = admin(servers)
        return tuple(
            list(client.list_offsets({TopicPartition(topic, partition): spec}).values())[0].result(30).offset
            for spec in (OffsetSpec.earliest(), OffsetSpec.latest())
        )

    return patiently(ask, seconds)


def commit(servers, group, topic, offset, epoch=None):
    client = admin(servers)
    position = (
        TopicPartition(topic, 0, offset) if epoch is None else TopicPartition(topic, 0, offset, leader_epoch=epoch)
    )

    def alter():
        answer = client.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, [position])])
        if error := answer[group].result(30).topic_partitions[0].error:
            raise KafkaException(error)

    patiently(alter)


def create(p, name, settings, partitions=1):
    create_topic(admin(p.east), NewTopic(name, partitions, p.brokers, config=settings))


def identical(p, cluster):
    done = attempt("verify", "--bootstrap-server", cluster, "--json")
    need(done.returncode == 0, f"verify: {done.stdout[-500:]} {done.stderr[-200:]}")


def exported(cluster):
    import base64

    done = attempt("quarantine", "export", "--bootstrap-server", cluster)
    need(done.returncode == 0, f"export: {done.stderr[-300:]}")
    return [base64.b64decode(json.loads(line)["value"]).decode() for line in done.stdout.splitlines()]


def configure(servers, name, settings, kind="topic"):
    client = admin(servers)
    entries = [ConfigEntry(key, value, incremental_operation=AlterConfigOpType.SET) for key, value in settings.items()]
    for done in client.incremental_alter_configs([ConfigResource(kind, name, incremental_configs=entries)]).values():
        done.result(30)


def state(servers, topic, partition=0):
    return admin(servers).list_topics(topic, timeout=20).topics[topic].partitions[partition]


def named_in(p, cluster, kind):
    """The topics that a cluster's history has events of this kind for."""
    events = p.command("history", cluster)["events"]
    return {each["topic"] for event in events if event["kind"] == kind for each in event["ranges"]}


def await_ready(cluster):
    until(lambda: attempt("check", "--bootstrap-server", cluster).returncode == 0, "check passes", 90)


def await_marks(writer, standby, topics):
    """The standby shows a commit only once the recovery point covers it, and so all that its partitions had before."""
    transact(writer, topics, ["marked"])
    until(lambda: all(read(standby, topic)[-1:] == ["marked"] for topic in topics), "the recovery point")


def transact(servers, topics, values):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": "payer", "linger.ms": 0, **QUIET})
    producer.init_transactions(60)
    for value in values:
        producer.begin_transaction()
        for topic in topics:
            producer.produce(topic, value.encode(), partition=0)
        producer.commit_transaction(60)
