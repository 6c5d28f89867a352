"""The clusters move to a second login for each other, as the manual says, and the first goes with its ACLs. Mirroring must
go on, and so must writes when the witness is then lost. While the second lacks an ACL, the first must stay in use."""

import time

from lib import main, need, pair, say, until, write
from nodes import checked, configure, nodes
from rights import PASSWORD, reads, topic
from secured import Keys

CLUSTERS = ("east", "west")
LOGIN = f'org.apache.kafka.common.security.scram.ScramLoginModule required username="second" password="{PASSWORD}";'
TAKES_EFFECT = 15
PATIENCE = 20


def check():
    with pair("--secured", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "pay", ["first"])
        for cluster in CLUSTERS:
            keys.grant(cluster, "second", "BROKER", "kafka-cluster", "CLUSTER_ACTION")
        for cluster in CLUSTERS:
            until(lambda: keys.grants(cluster, "second"), "the second user's first ACL")
            keys.set_password(cluster, "second", PASSWORD)
            until(lambda: keys.logs_in(cluster, "second", PASSWORD), "the second user logs in")
        for cluster in CLUSTERS:
            configure(nodes(p, cluster)[0], {"peer.sasl.jaas.config": LOGIN}, "twinlog.properties")
        until(lambda: "User:second may not read" in checked(p.west, *keys.operator)[1], "the missing ACL is named")
        topic(keys, "east", "early", ["still mirrored"])
        until(lambda: "early" in keys.root["west"].list_topics(timeout=10).topics, "the first login goes on")
        need(reads(keys, "west", "operator", "early", keys.operators_login()["sasl.password"]), "nothing is mirrored")
        for cluster in CLUSTERS:
            keys.grant(cluster, "second", "TOPIC", "*", "READ")
        time.sleep(TAKES_EFFECT)
        for cluster in CLUSTERS:
            keys.delete_user(cluster, "twinlog")
        for cluster in CLUSTERS:
            keys.revoke(cluster, "twinlog")
            until(lambda: not keys.grants(cluster, "twinlog"), "the first user's ACLs are gone")
        began = time.monotonic()
        topic(keys, "east", "later", ["second"])
        while (status := p.command("status", p.west, *keys.operator))["partitions"] < 3 or not status["promotable"]:
            need(time.monotonic() - began < PATIENCE, f"mirroring has stopped: {status['problems']}")
        say("in step after", round(time.monotonic() - began, 1), "s")
        p.act("kill", "witness")
        # Longer than the witness's last lease.
        time.sleep(5)
        write(p.east, "pay", ["third"], **keys.operators_login())
        p.act("start", "witness")
        p.command("switchover", p.west, *keys.operator)
        return "mirroring and writes went on"


main(check)
