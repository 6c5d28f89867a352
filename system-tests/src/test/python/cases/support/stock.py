"""Single Kafka nodes for the cases on migration: a stock source, and a destination with the agent.

Every node asks for a PLAIN login whose password is the user's name. Only `admin` is a super user.
"""

import base64
import json
import os
import shutil
import socket
import subprocess
import tempfile
import uuid
from contextlib import contextmanager

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
    ResourcePatternType,
    ResourceType,
)

import lib
from lib import BASE, QUIET, RELEASE, need, patiently, until

USERS = ("admin", "mover", "alice", "bob", "eve")
OPEN = {"allow.everyone.if.no.acl.found": "true"}
STANDARD = "org.apache.kafka.metadata.authorizer.StandardAuthorizer"
AUTHORIZER = ("--set", f"authorizer.class.name={STANDARD}", "--set", "super.users=User:ANONYMOUS")  # for a sandbox
ENFORCING = (*AUTHORIZER[:3], "allow.everyone.if.no.acl.found=true")  # for one whose clients obey ACLs
MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required"


def libs(version):
    return (
        os.path.abspath(f"{lib.PROGRAMS}/../../../../../kafka-{version}/target/libs") if version else f"{RELEASE}/kafka"
    )


def jars(version):
    return f"{RELEASE}/lib/slf4j-simple-1.7.36.jar:{libs(version)}/*"


def movers_rights(topic):
    """The manual's, but for Describe on every topic."""
    return [
        *(f"allow mover {right} cluster kafka-cluster" for right in ("describe", "alter")),
        *(f"allow mover {right} topic {topic}" for right in ("read", "describe_configs", "alter_configs")),
        "allow mover describe group *",
        "allow mover write transactional_id *",
    ]


def java_login(user, prefix=""):
    return {
        f"{prefix}security.protocol": "SASL_PLAINTEXT",
        f"{prefix}sasl.mechanism": "PLAIN",
        f"{prefix}sasl.jaas.config": f'{MODULE} username="{user}" password="{user}";',
    }


def store(path, settings):
    with open(path, "w") as file:
        file.writelines(f"{key}={value}\n" for key, value in settings.items() if value is not None)
    return path


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def acl(text, form=AclBinding):
    """As in "allow alice read topic orders", where a name that ends in + is a prefix."""
    permission, user, operation, kind, name = text.split()
    pattern = ResourcePatternType.PREFIXED if name.endswith("+") else ResourcePatternType.LITERAL
    return form(
        ResourceType["BROKER" if kind == "cluster" else kind.upper()],
        name.rstrip("+"),
        pattern,
        f"User:{user}",
        "*",
        AclOperation[operation.upper()],
        AclPermissionType[permission.upper()],
    )


def acls(client):
    """A cluster's, as `acl` takes them."""
    every = AclBindingFilter(
        ResourceType.ANY, None, ResourcePatternType.ANY, None, None, AclOperation.ANY, AclPermissionType.ANY
    )
    return {
        f"{one.permission_type.name} {one.principal[5:]} {one.operation.name} {one.restype.name} ".lower().replace(
            "broker", "cluster"
        )
        + one.name
        + "+" * (one.resource_pattern_type == ResourcePatternType.PREFIXED)
        for one in client.describe_acls(every).result(30)
    }


class Node:
    def __init__(self, folder, port, version=None, zookeeper=False, agent=None, settings=None, more_jars=""):
        os.makedirs(folder)
        self.folder, self.port, self.address, self.processes = folder, port, f"127.0.0.1:{port}", []
        self.jars, self.zookeeper = jars(version) + more_jars, zookeeper
        self.cluster = "A" + base64.urlsafe_b64encode(uuid.uuid4().bytes).decode()[1:22]
        self.agent = (
            [f"-javaagent:{RELEASE}/twinlog-agent.jar=" + store(f"{folder}/twinlog.properties", agent)] if agent else []
        )
        jaas = (
            f'{MODULE} username="admin" password="admin" ' + " ".join(f'user_{user}="{user}"' for user in USERS) + ";"
        )
        own = {
            "log.dirs": f"{folder}/data",
            "advertised.listeners": f"MAIN://{self.address}",
            "inter.broker.listener.name": "MAIN",
            "listener.security.protocol.map": "MAIN:SASL_PLAINTEXT,CONTROLLER:SASL_PLAINTEXT",
            "super.users": "User:admin",
            "sasl.enabled.mechanisms": "PLAIN",
            "sasl.mechanism.inter.broker.protocol": "PLAIN",
            "sasl.mechanism.controller.protocol": "PLAIN",
            "listener.name.main.plain.sasl.jaas.config": jaas,
            "listener.name.controller.plain.sasl.jaas.config": jaas,
            "group.initial.rebalance.delay.ms": 0,
            "log.cleaner.dedupe.buffer.size": 16 << 20,
            "offsets.topic.num.partitions": 5,
            "offsets.topic.replication.factor": 1,
            "transaction.state.log.num.partitions": 5,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
        }
        if zookeeper:
            own |= {
                "broker.id": 1,
                "zookeeper.connect": f"127.0.0.1:{port + 1}",
                "zookeeper.connection.timeout.ms": 90000,
                "listeners": f"MAIN://{self.address}",
                "authorizer.class.name": "kafka.security.authorizer.AclAuthorizer",
            }
        else:
            own |= {
                "node.id": 1,
                "process.roles": "broker,controller",
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": f"1@127.0.0.1:{port + 1}",
                "listeners": f"MAIN://{self.address},CONTROLLER://127.0.0.1:{port + 1}",
                "early.start.listeners": "CONTROLLER",
                "authorizer.class.name": STANDARD,
            }
        self.settings = store(f"{folder}/server.properties", own | (settings or {}))
        self.command_config = store(f"{folder}/command.properties", java_login("admin"))

    def java(self, log, *args):
        process = subprocess.Popen(
            ["java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", self.jars, *args],
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.folder}/{log}.log", "a"),
            stderr=subprocess.STDOUT,
        )
        self.processes.append(process)
        return process

    def start(self):
        if self.zookeeper and not self.processes:
            self.java(
                "zookeeper",
                "org.apache.zookeeper.server.quorum.QuorumPeerMain",
                store(
                    f"{self.folder}/zookeeper.properties",
                    {
                        "dataDir": f"{self.folder}/zookeeper",
                        "clientPortAddress": "127.0.0.1",
                        "clientPort": self.port + 1,
                        "admin.enableServer": "false",
                    },
                ),
            )
        elif not self.processes:
            need(
                self.java("format", "kafka.tools.StorageTool", "format", "-t", self.cluster, "-c", self.settings).wait()
                == 0,
                "inconclusive: no format",
            )
        self.broker = self.java("node", *self.agent, "kafka.Kafka", self.settings)

    def ready(self):
        until(lambda: listens(self.port), "a broker listens", 120)
        self.admin = AdminClient(self.login())
        until(lambda: self.admin.list_topics(timeout=60).brokers, "a broker answers")

    def second_broker(self, number=2, settings=None):
        """Starts broker 2 of a KRaft source, or a later one. It stops with this node."""
        port = self.port + 2 * number
        other = Node(
            f"{self.folder}-{number}",
            port,
            settings={
                "node.id": number,
                "process.roles": "broker",
                "controller.quorum.voters": f"1@127.0.0.1:{self.port + 1}",
                "listeners": f"MAIN://127.0.0.1:{port}",
                "early.start.listeners": None,
                **(settings or {}),
            },
        )
        other.cluster, other.jars = self.cluster, self.jars
        other.start()
        self.processes += other.processes
        other.ready()
        until(lambda: len(self.admin.list_topics(timeout=30).brokers) == number, f"{number} brokers")
        return other

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def login(self, user="admin"):
        return {
            "bootstrap.servers": self.address,
            "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN",
            "sasl.username": user,
            "sasl.password": user,
            **QUIET,
        }

    def topic(self, name, partitions=1, settings=None):
        lib.create_topic(self.admin, NewTopic(name, partitions, 1, config=settings or {}))

    def configure(self, kind, name, key, value):
        change = ConfigEntry(key, value, incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource(kind, name, incremental_configs=[change])
        self.admin.incremental_alter_configs([resource])[resource].result(30)

    def write(self, topic, values, user="admin", partition=0, **more):
        lib.write(self.address, topic, values, partition, **self.login(user), **more)

    def read(self, topic):
        return lib.read(self.address, topic, **self.login())

    def shows(self, topic, user):
        """Any grant on a topic lets its user describe it."""
        return topic in AdminClient(self.login(user)).list_topics(timeout=30).topics

    def transaction(self, name, topic):
        """A producer that has written its name in a transaction that is still open."""
        producer = Producer({**self.login(), "transactional.id": name, "transaction.timeout.ms": 600000})
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce(topic, name.encode(), partition=0)
        need(producer.flush(30) == 0, "inconclusive: no open transaction")
        return producer

    def commit(self, group, topic, offset, user="admin"):
        """Returns the name of the error, or None."""
        client = AdminClient(self.login(user))
        offsets = ConsumerGroupTopicPartitions(group, [TopicPartition(topic, 0, offset)])
        self.committed(group, topic)  # Unlike the commit, this waits for a new cluster to make its coordinators.

        def attempt():
            if error := client.alter_consumer_group_offsets([offsets])[group].result(60).topic_partitions[0].error:
                raise KafkaException(error)

        try:
            return patiently(attempt, 60)
        except KafkaException as failure:
            need("AUTHORIZATION" in failure.args[0].name(), f"inconclusive: {failure}")
            return failure.args[0].name()

    def committed(self, group, topic, partition=0):
        return lib.position(self.login(), group, topic, partition)[0]

    def add(self, *texts):
        for made in self.admin.create_acls([acl(text) for text in texts]).values():
            made.result(30)

    def grant(self, *texts):
        self.add(*texts)
        until(lambda: set(texts) <= self.acls(), "the ACLs apply")

    def revoke(self, text):
        which = acl(text, AclBindingFilter)
        self.admin.delete_acls([which])[which].result(30)

    def acls(self):
        return acls(self.admin)

    def migrate(self, verb, *more):
        """The exit status, and the answer."""
        done = lib.attempt(
            "migrate",
            verb,
            "--bootstrap-server",
            self.address,
            "--command-config",
            self.command_config,
            "--json",
            *more,
        )
        answer = json.loads(done.stdout or json.dumps({"stderr": done.stderr}))
        if verb == "status" and "state" not in answer:
            lib.say("migrate status:", answer)
        return done.returncode, answer

    def begin(self, source, *more):
        code, answer = self.migrate("start", "--source", source.address, *more)
        need(code == 0, f"inconclusive: migrate start says {answer}")
        until(lambda: self.migrate("status")[1].get("lag_records") == 0, "the copies are level")
        return answer

    def cut_over(self, *more):
        code, answer = self.migrate("cutover", *more)
        need(code == 0, f"the cut-over says {answer}")
        return answer

    def refuses_unfenced(self, words, *more):
        """A cut-over must fail with these words, before it has stopped a write."""
        before = self.fences()
        code, answer = self.migrate("cutover", *more)
        need(self.fences() == before, f"the source was fenced by a cut-over that should name '{words}': {answer}")
        need(code and words in str(answer), f"the cut-over does not name '{words}': {answer}")

    def fences(self):
        with open(f"{self.folder}/node.log") as log:
            return log.read().count("Before its fence")


@contextmanager
def source_and_destination(version=None, zookeeper=False, source=None, destination=None, login="admin", source_jars=""):
    """`version=None` is the release's own Kafka, without the agent."""
    folder, port = tempfile.mkdtemp(prefix="case-"), BASE
    nodes = (
        Node(f"{folder}/old", port, version, zookeeper, settings=source, more_jars=source_jars),
        Node(f"{folder}/new", port + 2, agent=java_login(login, "source."), settings=destination),
    )
    keep = os.environ.get("KEEP")
    try:
        for node in nodes:
            node.start()
        for node in nodes:
            node.ready()
        lib.twinlog("open", "--bootstrap-server", nodes[1].address, "--command-config", nodes[1].command_config)
        lib.say("source and destination are up")
        yield nodes
        keep = keep and keep != "failed"
    finally:
        for node in nodes:
            node.stop()
        if not keep:
            shutil.rmtree(folder, ignore_errors=True)


@contextmanager
def cluster(brokers, settings=None):
    """One cluster without the agent. Its first node is also the controller."""
    folder = tempfile.mkdtemp(prefix="case-")
    first = Node(f"{folder}/node", BASE, settings=settings)
    everyone = [first]
    try:
        first.start()
        first.ready()
        everyone += [first.second_broker(number, settings) for number in range(2, brokers + 1)]
        yield everyone
    finally:
        for node in everyone:
            node.stop()
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)


def java_arguments():
    return [f"{key}={value}" for key, value in java_login("admin").items()]


def need_all(checks):
    """Takes what would be wrong, with whether it is not, and names all that is."""
    need(all(checks.values()), "; ".join(wrong for wrong, holds in checks.items() if not holds))


def soon(condition, seconds=30):
    """For `need_all`: whether it came to hold."""
    try:
        until(condition, "", seconds)
        return True
    except lib.Short:
        return False
