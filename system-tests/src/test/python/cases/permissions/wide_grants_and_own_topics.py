"""With allow.everyone.if.no.acl.found=true and a link of all topics but only some groups, a wildcard grant crosses.
It must neither close the standby's own topics to others, nor open the log of its own groups' offsets.
A linked topic whose only grants do not cross must be closed on the standby too, and `check` must fail for one that is
closed on either cluster alone."""

import time

from confluent_kafka import Consumer, KafkaError
from confluent_kafka.admin import (
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    ResourcePatternType,
    ResourceType,
)

from lib import Short, main, need, pair, until
from rights import PASSWORD, await_ready, crossed, reads, topic, unset
from secured import Keys

PLACEHOLDER = "twinlog-placeholder"
OWN_IDS_CLOSED = "DENY DESCRIBE TRANSACTIONAL_ID own-"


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
                keys.grant(cluster, "twinlog", "TOPIC", name, "READ")
        keys.grant("east", "local-app", "TRANSACTIONAL_ID", "own-", "WRITE", pattern="PREFIXED")
        keys.set_password("west", "local-app", PASSWORD)
        keys.set_password("east", "etl", PASSWORD)
        everything = ("--topics", ".*", "--exclude-topics", "west-.*", "--vouch-producers-restarted")
        made = keys.link("eu", "east", "west", "--exclude-principals", "local-app", *everything)
        need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
        until(lambda: "standby-opens" in keys.problems("west", "eu")[1], "check names the IDs that only east closes")
        need(keys.problems("west", "eu")[0] == 1, "check passes while transactional IDs are closed on the writer alone")
        need(OWN_IDS_CLOSED not in keys.grants("west", PLACEHOLDER), "the standby's own transactional IDs are closed")
        keys.grant("west", "local-app", "TRANSACTIONAL_ID", "own-", "WRITE", pattern="PREFIXED")
        keys.grant("west", "application", "TRANSACTIONAL_ID", "*")
        await_ready(keys, "west", "eu")
        need(reads(keys, "west", "local-app", "west-only"), "inconclusive: a topic without ACLs is not open")
        wrong = []
        topic(keys, "east", "eu.audit", ["finding"])
        until(lambda: "eu.audit" in keys.root["west"].list_topics(timeout=10).topics, "the topic crosses")
        keys.grant("west", "twinlog", "TOPIC", "eu.audit", "READ")
        until(lambda: not reads(keys, "west", "etl", "eu.audit"), "the standby closes it")
        try:
            until(lambda: "standby-closes" in keys.problems("west", "eu")[1], "it is named", 30)
        except Short:
            wrong.append(f"a flip would lock applications out of a topic, and check says {keys.problems('west', 'eu')}")
        unset(keys, "west", "twinlog", "TOPIC", "eu.audit", "READ")
        until(lambda: reads(keys, "west", "etl", "eu.audit"), "the standby opens it again")
        keys.grant("east", "twinlog", "TOPIC", "eu.audit", "READ")
        until(lambda: not reads(keys, "east", "etl", "eu.audit"), "the writer closes it")
        try:
            until(lambda: not reads(keys, "west", "etl", "eu.audit"), "it is closed", 20)
        except Short:
            wrong.append("a topic that the writer has closed is open to everyone on the standby")
        if OWN_IDS_CLOSED in keys.grants("west", PLACEHOLDER):
            wrong.append("the standby's own transactional IDs are closed")
        keys.grant("west", "twinlog", "TOPIC", "eu.audit", "READ")
        keys.grant("east", "etl", "TOPIC", "*", "READ")
        crossed(keys, "etl")
        if not reads(keys, "west", "local-app", "west-only"):
            wrong.append("a grant to another user made west refuse its own application its unlinked topic")
        consumer = Consumer({"bootstrap.servers": p.west, "group.id": "probe", **keys.login("etl", PASSWORD)})
        error = consumer.list_topics("__consumer_offsets", timeout=20).topics["__consumer_offsets"].error
        if not error or error.code() != KafkaError.TOPIC_AUTHORIZATION_FAILED:
            wrong.append(f"the grant opens the offsets of west's own groups: {error}")
        p.command("link alter", p.east, "--exclude-topics", "west-.*|eu\\.left", "--drop-in-use", *keys.operator)
        time.sleep(3)
        until(lambda: keys.problems("west", "eu")[0] == 0, "the standby is ready", 90)
        # Only the wildcard grant that has ended there is to close it.
        unset(keys, "west", "twinlog", "TOPIC", "eu.left", "READ")
        unset(keys, "west", PLACEHOLDER, "TOPIC", "eu.left", "DESCRIBE", permission="DENY")
        until(lambda: "eu.left" not in str([keys.grants("west", user) for user in ("twinlog", PLACEHOLDER)]), "both go")
        if reads(keys, "west", "local-app", "eu.left"):
            wrong.append("a topic that left the link passes for one without ACLs")
        need(not wrong, wrong)
        return "the standby's own topics are as they were"


main(check)
