"""The standby runs Kafka 4.3. A share group gets a dead-letter topic, which 4.3 does not know, and then a setting that it does
know. The standby must take that one, or the group would skip its backlog after a flip."""

import json

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from lib import admin, main, need, pair
from nodes import link
from stock import libs, soon

SETTINGS = {"errors.deadletterqueue.topic.name": "dlq.jobs", "share.auto.offset.reset": "earliest"}


def check():
    with pair("--no-link", "--combined") as p:
        p.act("kill", "west")
        p.layout["options"]["kafka_libs"]["west"] = libs("4.3")
        with open(f"{p.folder}/sandbox.json", "w") as out:
            json.dump(p.layout, out)
        p.act("wipe", "west")
        p.act("start", "west")
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
        need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
        east, west = admin(p.east), admin(p.west)
        for name, value in SETTINGS.items():
            change = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
            group = ConfigResource("group", "queue", incremental_configs=[change])
            east.incremental_alter_configs([group], request_timeout=60)[group].result()

        def on_standby():
            group = ConfigResource("group", "queue")
            return {name: entry.value for name, entry in west.describe_configs([group])[group].result(30).items()}

        need(not SETTINGS.keys() <= on_standby().keys(), "inconclusive: the standby knows both settings")
        need(soon(lambda: SETTINGS.items() & on_standby().items()), "an unknown setting kept a known one out")
        return "the known setting crossed"


main(check)
