"""On a synchronous link a change of topics, settings, permissions or a log's start is answered once the standby has
it. Until then no client can read it from the metadata either, and what has not changed is read as ever."""

from concurrent.futures import wait
from pathlib import Path

from confluent_kafka import TopicPartition
from confluent_kafka.admin import (
    RESOURCE_TOPIC,
    AclBinding,
    AclBindingFilter,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewPartitions,
    NewTopic,
    OffsetSpec,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialUpsertion,
)

from lib import Java, admin, main, need, pair, until, write
from linking import AUTHORIZER
from logs import extent
from nodes import metadata_log, nodes
from synchronous import make_synchronous, protection

KEPT = "123456789"
PATIENT = {"request_timeout": 55}
GRANT = ("TOPIC", "granted", "LITERAL", "User:clerk", "*", "READ", "ALLOW")


def only(futures):
    return next(iter(futures.values()))


def setting():
    entry = ConfigEntry("retention.ms", KEPT, incremental_operation=AlterConfigOpType.SET)
    return ConfigResource(RESOURCE_TOPIC, "set", incremental_configs=[entry])


def change_everything(servers):
    """Each has a client of its own, since an answer that is held holds up its connection."""
    user = UserScramCredentialUpsertion("payer", ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), b"secret")
    changes = {
        "a new topic": lambda client: client.create_topics([NewTopic("new", 1, 1)], **PATIENT),
        "a new partition": lambda client: client.create_partitions([NewPartitions("grown", 2)], **PATIENT),
        "a setting": lambda client: client.incremental_alter_configs([setting()], **PATIENT),
        "a log's start": lambda client: client.delete_records([TopicPartition("trimmed", 0, 2)], **PATIENT),
        "a deletion": lambda client: client.delete_topics(["deleted"], operation_timeout=3, **PATIENT),
        "a user": lambda client: client.alter_user_scram_credentials([user], **PATIENT),
        "a grant": lambda client: client.create_acls([AclBinding(*GRANT)], **PATIENT),
    }
    clients = {name: admin(servers) for name in changes}
    return clients, {name: only(change(clients[name])) for name, change in changes.items()}


def read_everything(servers):
    reads = {
        "the setting": lambda client: only(client.describe_configs([ConfigResource(RESOURCE_TOPIC, "set")], **PATIENT)),
        "the user": lambda client: only(client.describe_user_scram_credentials(["payer"], **PATIENT)),
        "the grant": lambda client: client.describe_acls(AclBindingFilter(*GRANT), **PATIENT),
    }
    clients = {name: admin(servers) for name in reads}
    return clients, {name: ask(clients[name]) for name, ask in reads.items()}


def are_made(p):
    """By the broker's files, since it shows no client."""
    disk = Path(nodes(p, "east")[0]["log_dir"])
    metadata = metadata_log(p, "east")
    return all(
        word.encode() in metadata for word in (KEPT, "payer", "User:clerk", "_byte_rate", '"decided":true')
    ) and all((disk / name).exists() for name in ("new-0", "grown-1"))


def partitions(client):
    topics = client.list_topics(timeout=30).topics
    return {name: len(topics[name].partitions) for name in ("new", "grown", "deleted") if name in topics}


def state(servers):
    client = admin(servers)
    return {
        "partitions": partitions(client),
        "setting": only(client.describe_configs([ConfigResource(RESOURCE_TOPIC, "set")]))
        .result(30)["retention.ms"]
        .value,
        "start": only(client.list_offsets({TopicPartition("trimmed", 0): OffsetSpec.earliest()})).result(30).offset,
    }


def check():
    changed = {"partitions": {"new": 1, "grown": 2}, "setting": KEPT, "start": 2}
    with pair(*AUTHORIZER) as p:
        p.topics(grown=1, set=1, trimmed=1, deleted=1)
        write(p.east, "trimmed", ["a", "b", "c"])
        make_synchronous(p, "never")

        p.lag()
        clients, answers = change_everything(p.east)
        quota = Java(p, "quota", "QuotaCall", p.east, "set")
        until(lambda: are_made(p), "the writer has made the changes")
        bystander = admin(p.east)
        shown = partitions(bystander)
        need(shown == {"grown": 1, "deleted": 1}, f"shown behind a cut line: {shown}")
        only(bystander.describe_configs([ConfigResource(RESOURCE_TOPIC, "trimmed")])).result(20)
        quota_reader = Java(p, "quota-reader", "QuotaCall", p.east, "read")
        until(lambda: "asked" in quota_reader.lines, "the quota is asked for")
        readers, reads = read_everything(p.east)
        clients |= readers
        answers |= reads
        wait(answers.values(), 4)
        early = [name for name, answer in answers.items() if answer.done()]
        early += [line for line in quota.lines + quota_reader.lines if line.startswith("answered")]
        need(not early, f"answered behind a cut line: {early}")
        need(Path(nodes(p, "east")[0]["log_dir"], "deleted-0").exists(), "the writer deleted a topic first")
        need(extent(p.east, "trimmed")[0] == 0, "the writer deleted records first")

        p.act("heal", "east")
        for answer in answers.values():
            answer.result(60)
        until(lambda: "answered set" in quota.lines and "answered 1" in quota_reader.lines, "the quota's answers")
        p.lag()
        need(state(p.west) == changed, f"answered before the standby had them: {state(p.west)}")

        p.act("heal", "east")
        make_synchronous(p, "1s")
        p.lag()
        only(clients["a new topic"].create_topics([NewTopic("alone", 1, 1)], **PATIENT)).result(60)
        need(protection(p, p.east) == "degraded", "a change was answered alone on a link that was not degraded")
        return "changes waited for the standby, and went on once the link had degraded"


main(check, mode="async")
