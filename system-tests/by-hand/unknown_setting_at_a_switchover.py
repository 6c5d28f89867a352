"""A topic has a setting that the standby's Kafka 4.3 does not know. It must outlast a switchover and the way back. It should
also do so if that cluster is upgraded in between, which is expected to fail."""

import json

from confluent_kafka.admin import ConfigResource, NewTopic

from lib import admin, create_topic, main, need, pair, until
from nodes import link
from stock import libs

SETTING = "errors.deadletterqueue.group.enable"


def install(p, version):
    p.layout["options"]["kafka_libs"]["west"] = libs(version)
    with open(f"{p.folder}/sandbox.json", "w") as out:
        json.dump(p.layout, out)


def switch_to(p, standby):
    until(lambda: p.command("status", standby)["promotable"], "a promotable standby")
    p.command("switchover", standby)


def is_set(p):
    east, topic = admin(p.east), ConfigResource("topic", "dlq.jobs")
    return east.describe_configs([topic])[topic].result(30)[SETTING].value == "true"


def check():
    with pair("--no-link", "--combined") as p:
        p.act("kill", "west")
        install(p, "4.3")
        p.act("wipe", "west")
        p.act("start", "west")
        create_topic(admin(p.east), NewTopic("dlq.jobs", 1, 1, config={SETTING: "true"}))
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
        need(made.returncode == 0, f"inconclusive: link create: {made.stderr}")
        switch_to(p, p.west)
        switch_to(p, p.east)
        need(is_set(p), "the setting is gone")

        switch_to(p, p.west)
        p.act("stop", "west")
        install(p, None)
        p.act("start", "west")
        switch_to(p, p.east)
        need(is_set(p), "the upgrade took the setting")
        return "the setting came back"


main(check, known="the upgrade took the setting")
