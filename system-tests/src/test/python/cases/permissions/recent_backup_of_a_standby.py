"""Behind a cut line, the standby is saved, is given a denial, and is restored: from its volumes' snapshots, and from a copy
of its files. It must neither serve the denied user, nor describe a linked group or topic to her.
An application that has a linked topic too must go on with its unlinked one."""

import time

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, ConfigResource

from lib import main, need, pair, until
from restores import roll_back, take_snapshot
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys
from stock import need_all, soon


def describes(keys, group):
    client = AdminClient({"bootstrap.servers": keys.p.west, **keys.login("eve", PASSWORD)})
    try:
        return bool(client.describe_consumer_groups([group], request_timeout=5)[group].result())
    except KafkaException:
        return False


def shows_settings(keys, name):
    client = AdminClient({"bootstrap.servers": keys.p.west, **keys.login("eve", PASSWORD)})
    asked = ConfigResource("topic", name)
    try:
        return bool(client.describe_configs([asked], request_timeout=5)[asked].result())
    except KafkaException:
        return False


def shows_partitions(keys, name):
    client = AdminClient({"bootstrap.servers": keys.p.west, **keys.login("eve", PASSWORD)})
    try:
        return bool(client.list_topics(name, timeout=10).topics[name].partitions)
    except KafkaException:
        return False


def writes_beside_the_link(keys):
    stored = []
    producer = Producer({"bootstrap.servers": keys.p.west, **keys.login("eve", PASSWORD)})
    producer.produce("eu.pay", b"x")
    producer.produce("own", b"x", on_delivery=lambda error, _: stored.append(error is None))
    return soon(lambda: producer.poll(0.1) >= 0 and any(stored))


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        linked(keys, "eu", "east", "west", "--mode", "sync")
        keys.set_password("east", "eve", PASSWORD)
        keys.grant("east", "eve", "TOPIC", "eu.pay", "READ")
        keys.grant("east", "eve", "TOPIC", "eu.pay", "DESCRIBE_CONFIGS")
        keys.grant("east", "eve", "GROUP", "eu.billing", "DESCRIBE")
        crossed(keys, "eve")
        keys.grant("west", "eve", "GROUP", "local", "DESCRIBE")
        topic(keys, "west", "own")
        keys.grant("west", "eve", "TOPIC", "own")
        p.lag()
        time.sleep(4)
        p.act("backup", "west")
        p.act("stop", "west")
        take_snapshot(p, "west")
        p.act("start", "west")
        checks = {"a standby that only restarted stays closed": reads(keys, "west", "eve", "eu.pay", silence=60)}
        until(lambda: describes(keys, "eu.billing"), "the group is described")
        until(lambda: shows_settings(keys, "eu.pay"), "the topic is described")
        keys.grant("west", "eve", "TOPIC", "eu.pay", permission="DENY")
        until(lambda: not reads(keys, "west", "eve", "eu.pay"), "the denial applies")
        time.sleep(3)  # The witness hears of a broker's disks once a second.
        for kind, restore in ("snapshot", lambda: roll_back(p, "west")), ("backup", lambda: p.act("restore", "west")):
            p.act("kill", "west")
            restore()
            p.act("start", "west")
            until(lambda: describes(keys, "local"), "an unlinked group is described")
            checks[f"the {kind} served a denied user"] = not reads(keys, "west", "eve", "eu.pay", silence=20)
            checks[f"the {kind} described a linked group"] = not describes(keys, "eu.billing")
            if kind == "backup":
                checks["the backup described a linked topic"] = not shows_settings(keys, "eu.pay")
                checks["the backup describes no unlinked topic"] = soon(lambda: shows_settings(keys, "own"))
                checks["an application cannot write its unlinked topic"] = writes_beside_the_link(keys)
                listed = shows_partitions(keys, "eu.pay")
            else:
                p.act("kill", "witness")
                p.act("start", "witness")
                forgotten = reads(keys, "west", "eve", "eu.pay", silence=45)
        need_all(checks)
        need(not forgotten, "a restarted witness confirmed the snapshot")
        need(not listed, "the backup listed a linked topic's partitions")
        return "the denial held"


main(check, known="^(a restarted witness confirmed the snapshot|the backup listed a linked topic's partitions)$")
