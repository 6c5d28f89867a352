"""On a synchronous link a change of topics, settings, users or a log's start is answered once the standby has it."""

from concurrent.futures import wait

from confluent_kafka import TopicPartition
from confluent_kafka.admin import (
    RESOURCE_TOPIC,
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

from lib import admin, main, need, pair, patiently, until, write
from synchronous import make_synchronous, protection

KEPT = "123456789"
PATIENT = {"request_timeout": 55}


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
    }
    clients = {name: admin(servers) for name in changes}
    return clients, {name: only(change(clients[name])) for name, change in changes.items()}


def state(servers):
    client = admin(servers)
    topics = client.list_topics(timeout=30).topics
    return {
        "partitions": {name: len(topics[name].partitions) for name in ("new", "grown", "deleted") if name in topics},
        "setting": only(client.describe_configs([ConfigResource(RESOURCE_TOPIC, "set")]))
        .result(30)["retention.ms"]
        .value,
        "start": only(client.list_offsets({TopicPartition("trimmed", 0): OffsetSpec.earliest()})).result(30).offset,
    }


def check():
    changed = {"partitions": {"new": 1, "grown": 2}, "setting": KEPT, "start": 2}
    with pair() as p:
        p.topics(grown=1, set=1, trimmed=1, deleted=1)
        write(p.east, "trimmed", ["a", "b", "c"])
        make_synchronous(p, "never")

        p.lag()
        clients, answers = change_everything(p.east)
        until(lambda: patiently(lambda: state(p.east)) == changed, "the writer has made the changes")
        wait(answers.values(), 4)
        early = [name for name, answer in answers.items() if answer.done()]
        need(not early, f"answered behind a cut line: {early}")

        p.act("heal", "east")
        for answer in answers.values():
            answer.result(60)
        p.lag()
        need(state(p.west) == changed, f"answered before the standby had them: {state(p.west)}")

        p.act("heal", "east")
        make_synchronous(p, "1s")
        p.lag()
        only(clients["a new topic"].create_topics([NewTopic("alone", 1, 1)], **PATIENT)).result(60)
        need(protection(p, p.east) == "degraded", "a change was answered alone on a link that was not degraded")
        return "changes waited for the standby, and went on once the link had degraded"


main(check)
