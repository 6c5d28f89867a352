"""Links that a case makes itself, in a sandbox that was started with --no-link."""

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, Short, admin, attempt, comes_true, create_topic

AUTHORIZER = (
    *("--set", "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer"),
    *("--set", "super.users=User:ANONYMOUS"),
)


def create_topics(p, *names):
    tool = admin(p.east)
    for name in names:
        create_topic(tool, NewTopic(name, 1, p.brokers))


def link(p, name, *more, way=("east", "west")):
    writer, standby = (p.layout["clusters"][cluster] for cluster in way)
    addresses = ["--writer", writer["peer"], "--standby", standby["peer"]]
    witness = ["--witness", writer["witness_url"], "--standby-witness", standby["witness_url"]]
    return p.command("link create", writer["direct"], "--link", name, *addresses, *witness, *more)


def await_ready(standby, *names):
    def check(name):
        return attempt("check", "--link", name, "--bootstrap-server", standby)

    for name in names:
        if not comes_true(lambda: check(name).returncode == 0):
            raise Short(f"inconclusive: not within 60 s: {name} ready: {check(name).stdout}")


def commit(servers, group, topic, offset):
    """As a consumer that uses assign() does, without an epoch."""
    consumer = Consumer({"bootstrap.servers": servers, "group.id": group, "enable.auto.commit": False, **QUIET})
    consumer.committed([TopicPartition(topic, 0)], 60)
    consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
    consumer.close()
