"""A grant is revoked on both clusters. The standby of a link of everything is then restored from an earlier backup, behind
a cut line. No listener may answer that user, and operators must still get in."""

import time

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from lib import main, need, pair, until
from rights import PASSWORD, crossed, direct, topic
from secured import Keys


def listed(keys, listener):
    """The topics that west names to alice, or None if it does not answer her."""
    servers = keys.p.layout["clusters"]["west"][listener]
    client = AdminClient({"bootstrap.servers": servers, **keys.login("alice", PASSWORD)})
    try:
        return list(client.list_topics(timeout=8).topics)
    except KafkaException:
        return None


def check():
    with pair("--secured") as p:
        keys = Keys(p)
        topic(keys, "east", "pay")
        keys.set_password("east", "alice", PASSWORD)
        keys.grant("east", "alice", "TOPIC", "pay", "READ")
        crossed(keys, "alice")
        until(lambda: listed(keys, "direct") == ["pay"], "the standby names the topic")
        p.act("backup", "west")
        # A backup from the standby's last two stamps passes for new, and nothing shows the stamp.
        time.sleep(4)
        keys.revoke("east", "alice")
        until(lambda: listed(keys, "direct") == [], "the revocation crosses")
        p.lag()
        p.act("restore", "west")
        p.act("start", "west")
        status = p.command("status", direct(keys, "west"), *keys.operator)
        need(status["role"] == "standby", f"an operator is told {status}")
        need("pay" in keys.root["west"].list_topics(timeout=60).topics, "an administrator is not told of the topic")
        for listener in ("direct", "clients"):
            topics = listed(keys, listener)
            need(topics is None, f"the restored standby answered a revoked user on its {listener} listener: {topics}")
        p.act("heal", "east")
        until(lambda: listed(keys, "direct") == [], "the standby answers again, by the revocation", 90)
        return "it hung up until it was confirmed"


main(check, mode="async")
