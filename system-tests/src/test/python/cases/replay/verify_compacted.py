"""`verify` judges compacted topics by each key's last committed value.

Two differences are planted in the standby's files: `undeleted` lacks a tombstone, and `robbed` lacks a value that only an
aborted write follows. `former` was compacted on the writer and then changed to `delete`, which is no difference.
"""

from confluent_kafka import Producer
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from books import answer, create, send, settle
from lib import QUIET, admin, main, need, pair, read, until

COMPACT = {"cleanup.policy": "compact"}


def remove_batch(segment, offset):
    with open(segment, "rb") as file:
        log = file.read()
    kept, at = b"", 0
    while at < len(log):
        end = at + 12 + int.from_bytes(log[at + 8 : at + 12], "big")
        kept += log[at:end] if int.from_bytes(log[at : at + 8], "big") != offset else b""
        at = end
    need(len(kept) < len(log), f"inconclusive: {segment} has no batch at {offset}")
    with open(segment, "wb") as file:
        file.write(kept)


def check():
    with pair("--set", "log.cleaner.backoff.ms=500") as p:
        create(p, "former", settings={**COMPACT, "segment.ms": "1000", "min.cleanable.dirty.ratio": "0.01"})
        for topic in ("undeleted", "robbed"):
            create(p, topic, settings=COMPACT)
            for key in ("first", "a"):
                send(p.east, topic, [{"key": key, "value": "1"}])
        send(p.east, "undeleted", [{"key": "a", "value": None}])
        send(p.east, "undeleted", [{"key": "last", "value": "1"}])
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "teller", **QUIET})
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce("robbed", key="a", value="2")
        producer.flush(30)
        producer.abort_transaction(30)
        for turn in range(4):
            send(p.east, "former", [{"key": f"k{i}", "value": f"v{turn}"} for i in range(20)])
            settle(p, "west")
        until(lambda: len(read(p.east, "former")) < 80, "compaction on the writer")
        east = admin(p.east)
        change = [ConfigEntry("cleanup.policy", "delete", incremental_operation=AlterConfigOpType.SET)]
        for changed in east.incremental_alter_configs(
            [ConfigResource("topic", "former", incremental_configs=change)]
        ).values():
            changed.result(30)
        west = admin(p.west)
        former = ConfigResource("topic", "former")
        until(
            lambda: west.describe_configs([former])[former].result(30)["cleanup.policy"].value == "delete",
            "the policy on the standby",
        )
        need(len(read(p.west, "former")) > len(read(p.east, "former")), "inconclusive: both are compacted alike")

        p.act("kill", "west")
        data = p.layout["clusters"]["west"]["brokers"][0]["dir"] + "/data"
        remove_batch(f"{data}/undeleted-0/{0:020}.log", 2)
        remove_batch(f"{data}/robbed-0/{0:020}.log", 1)
        p.act("start", "west")
        settle(p, "west")
        verdict = answer("verify", "--bootstrap-server", p.east)[1]
        found = {(one["topic"], one["offset"]) for one in verdict["differences"]}
        need(found == {("undeleted", 1), ("robbed", 1)}, f"verify finds {verdict['differences']}")
        return "verify finds both planted differences, and no other"


main(check, mode="async")
