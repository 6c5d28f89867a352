"""The standby dies together with the writer's broker that has a partition's only replica. Other partitions should take writes.
While they do not, `check` must say why, and its advice must end the wait."""

from confluent_kafka.admin import NewTopic

from deleting import send_signal
from lib import admin, create_topic, main, need, pair, write
from nodes import checked, nodes
from synchronous import Write, await_zero_loss


def check():
    with pair(brokers=3) as p:
        for name, broker in ("sound", 101), ("offline", 103):
            settings = {"min.insync.replicas": "1"}
            create_topic(admin(p.east), NewTopic(name, 1, replica_assignment=[[broker]], config=settings))
            write(p.east, name, ["before"])
        await_zero_loss(p)
        send_signal([nodes(p, "east")[2], *nodes(p, "west")])
        after = Write(p.east, "sound", "after")
        went_on = after.is_acknowledged(40)
        if not went_on:
            problems = checked(p.east)[1]
            need("offline-0 lost its leader" in problems and "--mode async" in problems, f"check says {problems}")
            p.command("link alter", p.east, "--mode", "async")
            need(after.is_acknowledged(20), "the advice does not end the wait")
        need(went_on, "a sound partition takes no writes")
        return "the sound partition went on"


main(check, known="a sound partition takes no writes")
