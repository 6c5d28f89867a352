"""Behind a cut line, the standby is saved, is given a denial, and is restored: from its volumes' snapshots, and from a copy
of its files. It must neither serve the denied user, nor describe a linked group to her."""

import time

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from lib import main, need, pair, until
from restores import roll_back, take_snapshot
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys
from stock import need_all


def describes(keys, group):
    client = AdminClient({"bootstrap.servers": keys.p.west, **keys.login("eve", PASSWORD)})
    try:
        return bool(client.describe_consumer_groups([group], request_timeout=5)[group].result())
    except KafkaException:
        return False


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        linked(keys, "eu", "east", "west", "--mode", "sync")
        keys.set_password("east", "eve", PASSWORD)
        keys.grant("east", "eve", "TOPIC", "eu.pay", "READ")
        keys.grant("east", "eve", "GROUP", "eu.billing", "DESCRIBE")
        crossed(keys, "eve")
        keys.grant("west", "eve", "GROUP", "local", "DESCRIBE")
        p.lag()
        time.sleep(4)
        p.act("backup", "west")
        p.act("stop", "west")
        take_snapshot(p, "west")
        p.act("start", "west")
        checks = {"a standby that only restarted stays closed": reads(keys, "west", "eve", "eu.pay", silence=60)}
        until(lambda: describes(keys, "eu.billing"), "the group is described")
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
            if kind == "snapshot":
                p.act("kill", "witness")
                p.act("start", "witness")
                forgotten = reads(keys, "west", "eve", "eu.pay", silence=45)
        need_all(checks)
        need(not forgotten, "a restarted witness confirmed the snapshot")
        return "the denial held"


main(check, known="^a restarted witness confirmed the snapshot$", race=True)
