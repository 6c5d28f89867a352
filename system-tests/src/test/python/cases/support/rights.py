"""What a user may really do on a secured sandbox, found by trying it."""

import time

from confluent_kafka import Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import (
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    NewTopic,
    ResourcePatternType,
    ResourceType,
)

from lib import QUIET, Short, create_topic, need, until, write

PASSWORD = "secret"


def direct(keys, cluster):
    return keys.p.layout["clusters"][cluster]["direct"]


def topic(keys, cluster, name, values=()):
    create_topic(keys.root[cluster], NewTopic(name, 1, keys.p.brokers))
    if values:
        port = keys.p.layout["clusters"][cluster]["brokers"][0]["ports"]["DIRECT"]
        write(f"127.0.0.1:{port}", name, values, **keys.operators_login())


def reads(keys, cluster, user, name, password=PASSWORD, silence=None):
    """The topic's first value as that user gets it, or None if it is refused, or withheld for `silence` seconds."""
    consumer = Consumer(
        {
            "bootstrap.servers": direct(keys, cluster),
            "group.id": "probe",
            "enable.auto.commit": False,
            **keys.login(user, password),
        }
    )
    try:
        error = consumer.list_topics(name, timeout=20).topics[name].error
        if error and error.code() == KafkaError.TOPIC_AUTHORIZATION_FAILED:
            return None
        consumer.assign([TopicPartition(name, 0, 0)])
        end = time.monotonic() + (silence or 30)
        while time.monotonic() < end:
            message = consumer.poll(0.2)
            if message and message.error() is None:
                return message.value().decode(errors="replace")
            if message and message.error().code() == KafkaError.TOPIC_AUTHORIZATION_FAILED:
                return None
        if silence:
            return None
        raise Short(f"inconclusive: {user} got neither a record nor a refusal from {name} on {cluster}")
    finally:
        consumer.close()


def may_read(servers, name, seconds=60):
    """For a client without a login. None if it gets no answer."""
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "probe", "enable.partition.eof": True, **QUIET})
    consumer.assign([TopicPartition(name, 0, 0)])
    message = consumer.poll(seconds)
    consumer.close()
    if message is None:
        return None
    return not message.error() or message.error().code() != KafkaError.TOPIC_AUTHORIZATION_FAILED


def unset(keys, cluster, user, kind, name, operation="ALL", pattern="LITERAL", permission="ALLOW"):
    which = AclBindingFilter(
        ResourceType[kind],
        name,
        ResourcePatternType[pattern],
        f"User:{user}",
        "*",
        AclOperation[operation],
        AclPermissionType[permission],
    )
    return keys.root[cluster].delete_acls([which])[which].result(30)


def linked(keys, name="eu", writer="east", standby="west", *more):
    for _ in range(4):  # A witness that has just started may be slow to answer.
        made = keys.link(name, writer, standby, *more)
        if made.returncode == 0:
            break
    need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
    await_ready(keys, standby, name)


def await_ready(keys, standby, link):
    try:
        until(lambda: keys.problems(standby, link)[0] == 0, "the standby is ready", 90)
    except Short as late:
        raise Short(f"{late}; check says {keys.problems(standby, link)[1]}") from None


def alter(keys, writer, *change):
    keys.p.command("link alter", direct(keys, writer), *change, "--drop-in-use", *keys.operator)
    time.sleep(3)
    await_ready(keys, "west" if writer == "east" else "east", "eu")


def crossed(keys, user):
    until(lambda: keys.grants("east", user) == keys.grants("west", user), f"the ACLs of {user} cross")
    time.sleep(1.5)
