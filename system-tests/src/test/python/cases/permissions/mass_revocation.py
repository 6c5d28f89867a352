"""One request grants 9,000 ACLs, and another revokes them. Each must be one batch of the writer's metadata log, with its
notes, since a standby that sees a note without its change keeps the old value. A request that cannot fit is refused."""

import glob
import struct

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AclBinding, AclOperation, AclPermissionType, ResourcePatternType, ResourceType

from lib import main, need, pair, until
from nodes import nodes
from rights import linked, topic
from secured import Keys

COUNT = 9000
LONG_USER = "u" * 4200


def grant(keys, user, name, count=COUNT):
    acls = [
        AclBinding(
            ResourceType.TOPIC,
            f"eu.{name}{n}",
            ResourcePatternType.LITERAL,
            f"User:{user}",
            "*",
            AclOperation.READ,
            AclPermissionType.ALLOW,
        )
        for n in range(count)
    ]
    for done in keys.root["east"].create_acls(acls, request_timeout=120).values():
        done.result()


def large_batches(node):
    """The numbers of records in the batches of its metadata log that have over a thousand."""
    counts = []
    for name in sorted(glob.glob(f"{node['dir']}/**/__cluster_metadata-0/*.log", recursive=True)):
        with open(name, "rb") as file:
            while len(header := file.read(61)) == 61:
                counts.append(struct.unpack_from(">i", header, 57)[0])
                file.seek(struct.unpack_from(">i", header, 8)[0] - 49, 1)
    return [count for count in counts if count > 1000]


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay")
        linked(keys, "eu", "east", "west", "--mode", "sync")
        grant(keys, "team", "t")
        until(lambda: len(keys.grants("west", "team")) == COUNT, "the grants cross", 120)
        keys.revoke("east", "team")
        batches = large_batches(nodes(p, "east")[0])
        need(batches, "inconclusive: no large batch in the metadata log")
        whole = [count for count in batches if count >= 2 * COUNT]
        need(len(whole) == 2, f"two requests of {COUNT} ACLs were split into batches of {batches}")
        until(lambda: not keys.grants("west", "team"), "every revocation crosses", 120)
        try:
            # Few and long, since Kafka compares each ACL with every other as it answers, and asks again after 30 s.
            grant(keys, LONG_USER, "t" * 250, 1000)
            need(False, "a request of over 8 MiB with its notes was taken")
        except KafkaException as refusal:
            need(refusal.args[0].code() == KafkaError.POLICY_VIOLATION, f"a request that cannot fit got {refusal}")
            need("send it in parts" in refusal.args[0].str(), f"it was refused for another reason: {refusal}")
        need(not keys.grants("east", LONG_USER), "part of a refused request applies")
        return "each request is one batch, and every revocation crossed"


main(check)
