"""A topic has a setting that the standby's Kafka 4.3 does not know. It should outlast a switchover and the way back."""

import json

from confluent_kafka.admin import ConfigResource, NewTopic

from lib import admin, create_topic, main, need, pair, until
from nodes import link
from stock import libs

SETTING = "errors.deadletterqueue.group.enable"


def check():
    with pair("--no-link", "--combined") as p:
        p.act("kill", "west")
        p.layout["options"]["kafka_libs"]["west"] = libs("4.3")
        with open(f"{p.folder}/sandbox.json", "w") as out:
            json.dump(p.layout, out)
        p.act("wipe", "west")
        p.act("start", "west")
        east = admin(p.east)
        create_topic(east, NewTopic("dlq.jobs", 1, 1, config={SETTING: "true"}))
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
        need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
        for standby in p.west, p.east:
            until(lambda: p.command("status", standby)["promotable"], "a promotable standby")
            p.command("switchover", standby)
        topic = ConfigResource("topic", "dlq.jobs")
        need(east.describe_configs([topic])[topic].result(30)[SETTING].value == "true", "the setting is gone")
        return "the setting came back"


main(check)
