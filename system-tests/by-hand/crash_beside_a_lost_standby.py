"""The standby dies together with the writer's broker that has a partition's only replica. Other partitions should take writes."""

from confluent_kafka.admin import NewTopic

from deleting import send_signal
from lib import admin, create_topic, main, need, pair, write
from nodes import nodes
from synchronous import Write, await_zero_loss


def check():
    with pair(brokers=3) as p:
        for name, broker in ("sound", 101), ("offline", 103):
            settings = {"min.insync.replicas": "1"}
            create_topic(admin(p.east), NewTopic(name, 1, replica_assignment=[[broker]], config=settings))
            write(p.east, name, ["before"])
        await_zero_loss(p)
        send_signal([nodes(p, "east")[2], *nodes(p, "west")])
        need(Write(p.east, "sound", "after").is_acknowledged(40), "a sound partition takes no writes")
        return "the sound partition went on"


main(check, known="a sound partition takes no writes")
