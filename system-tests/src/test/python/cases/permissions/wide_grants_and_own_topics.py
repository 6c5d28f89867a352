"""With allow.everyone.if.no.acl.found=true and a link of all topics but only some groups, a wildcard grant crosses.
It must neither close the standby's own topics to others, nor open the log of its own groups' offsets."""

import time

from confluent_kafka import Consumer, KafkaError
from confluent_kafka.admin import (
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    ResourcePatternType,
    ResourceType,
)

from lib import main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys


def check():
    with pair("--secured", "--no-link", "--set", "allow.everyone.if.no.acl.found=true") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        topic(keys, "east", "eu.left", ["entry"])
        topic(keys, "west", "west-only", ["local"])
        wide = AclBindingFilter(
            ResourceType.TOPIC, "*", ResourcePatternType.LITERAL, None, None, AclOperation.ANY, AclPermissionType.ANY
        )
        for cluster in ("east", "west"):
            # The sandbox's wildcard grants would close every topic.
            keys.root[cluster].delete_acls([wide])[wide].result(30)
            for name in ("eu.pay", "eu.left", "__consumer_offsets", "__transaction_state"):
                if name != "eu.left" or cluster == "east":
                    keys.grant(cluster, "twinlog", "TOPIC", name, "READ")
        keys.set_password("west", "local-app", PASSWORD)
        keys.set_password("east", "etl", PASSWORD)
        everything = ("--topics", ".*", "--exclude-topics", "west-.*")
        linked(keys, "eu", "east", "west", "--exclude-principals", "local-app", *everything)
        need(reads(keys, "west", "local-app", "west-only"), "inconclusive: a topic without ACLs is not open")
        keys.grant("east", "etl", "TOPIC", "*", "READ")
        crossed(keys, "etl")
        wrong = []
        if not reads(keys, "west", "local-app", "west-only"):
            wrong.append("a grant to another user made west refuse its own application its unlinked topic")
        consumer = Consumer({"bootstrap.servers": p.west, "group.id": "probe", **keys.login("etl", PASSWORD)})
        error = consumer.list_topics("__consumer_offsets", timeout=20).topics["__consumer_offsets"].error
        if not error or error.code() != KafkaError.TOPIC_AUTHORIZATION_FAILED:
            wrong.append(f"the grant opens the offsets of west's own groups: {error}")
        p.command("link alter", p.east, "--exclude-topics", "west-.*|eu\\.left", "--drop-in-use", *keys.operator)
        time.sleep(3)
        until(lambda: keys.problems("west", "eu")[0] == 0, "the standby is ready", 90)
        if reads(keys, "west", "local-app", "eu.left"):
            wrong.append("a topic that left the link passes for one without ACLs")
        need(not wrong, wrong)
        return "the standby's own topics are as they were"


main(check)
