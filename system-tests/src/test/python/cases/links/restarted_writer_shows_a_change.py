"""Changes are made behind a cut line, on a link that never degrades, so no client is told. The writer then restarts.
Neither its broker nor its controller may show them, since a lossless failover would take them back."""

import struct
from concurrent.futures import wait
from pathlib import Path

from confluent_kafka.admin import AclBinding, AclBindingFilter, ConfigResource, NewPartitions, NewTopic

from deleting import topic_names
from lib import admin, main, need, pair, until
from linking import AUTHORIZER
from logs import configure
from nodes import metadata_log, nodes, restart
from synchronous import Attempt, await_zero_loss, make_synchronous
from wire import Wire, text

GRANT = ("TOPIC", "granted", "LITERAL", "User:clerk", "*", "READ", "ALLOW")
KEPT = "123456789"


def describe_at_controller(p, topic):
    east = p.layout["clusters"]["east"]
    wire = Wire(f"127.0.0.1:{(east['controllers'] or east['brokers'])[0]['ports']['CONTROLLER']}")
    wire.connect()
    wire.socket.settimeout(90)
    body = struct.pack(">ib", 1, 2) + text(topic) + struct.pack(">ib", -1, 0)
    return Attempt(lambda: need(wire.error(32, 1, body, 8) == 0, "refused"))


def partitions(p):
    client = admin(p.east)
    return {
        name: len(topic.partitions) for name, topic in client.list_topics(timeout=30).topics.items() if "_" not in name
    }


def check():
    with pair("--mode", "sync", "--combined", *AUTHORIZER) as p:
        p.topics(old=1, grown=1, set=1)
        await_zero_loss(p)
        make_synchronous(p, "never")
        p.lag()
        tools = [admin(p.east) for _ in range(3)]
        tools[0].create_topics([NewTopic("new", 1, 1)])
        tools[1].create_partitions([NewPartitions("grown", 2)])
        tools[2].create_acls([AclBinding(*GRANT)])
        Attempt(lambda: configure(p.east, "set", {"retention.ms": KEPT}))
        for log in ("new-0", "grown-1"):
            until(
                lambda: any(Path(node["log_dir"], log).exists() for node in nodes(p, "east")), f"the writer has {log}"
            )
        until(lambda: all(word.encode() in metadata_log(p, "east") for word in (KEPT, "User:clerk")), "the changes")
        before = {"old": 1, "grown": 1, "set": 1}
        need(partitions(p) == before, "they are shown before the restart")
        restart(p, "east")
        until(lambda: "old" in topic_names(p.east), "the broker names its topics")
        tools = [admin(p.east) for _ in range(3)]
        (unchanged,) = tools[0].describe_configs([ConfigResource("topic", "old")]).values()
        (setting,) = tools[1].describe_configs([ConfigResource("topic", "set")]).values()
        grant = tools[2].describe_acls(AclBindingFilter(*GRANT))
        direct = describe_at_controller(p, "set")
        unchanged.result(30)
        until(describe_at_controller(p, "old").succeeded, "the controller shows what has not changed")
        wait([setting, grant], 3)
        shown = {
            "topics": partitions(p) != before,
            "setting": setting.done(),
            "grant": grant.done(),
            "controller": direct.succeeded(),
        }
        need(not any(shown.values()), f"a restarted writer shows what has not crossed: {shown}")
        p.act("heal", "east")
        need(setting.result(60)["retention.ms"].value == KEPT and grant.result(60), "the changes are gone")
        until(lambda: direct.succeeded() and partitions(p) == before | {"grown": 2, "new": 1}, "the changes are shown")
        return "the changes stay hidden until they have crossed"


main(check)
