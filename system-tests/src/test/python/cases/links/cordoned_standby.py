"""A standby's broker is cordoned before it is retired. New topics and partitions must still be copied, with fewer replicas."""

from confluent_kafka.admin import (
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewPartitions,
    NewTopic,
)

from lib import Short, admin, create_topic, main, need, pair, read, until, write
from nodes import checked, nodes

SETTING = "cordoned.log.dirs"


def cordon(p, node):
    entry = ConfigEntry(SETTING, "*", incremental_operation=AlterConfigOpType.SET)
    west = admin(p.west)
    for done in west.incremental_alter_configs(
        [ConfigResource("broker", str(node), incremental_configs=[entry])]
    ).values():
        done.result(30)
    until(lambda: refuses_two_replicas(p), "the controller hears of the cordon")


def refuses_two_replicas(p):
    west = admin(p.west)
    return west.create_topics([NewTopic("own", 1, 2)], validate_only=True)["own"].exception(30) is not None


def partitions(servers, topic):
    found = admin(servers).list_topics(timeout=10).topics.get(topic)
    return len(found.partitions) if found else 0


def check():
    with pair(brokers=2) as p:
        p.command("link alter", p.east, "--exclude-topics", "own")
        p.topics(orders=1)
        need(not refuses_two_replicas(p), "inconclusive: the standby takes no topic of its own")
        cordon(p, nodes(p, "west")[1]["id"])
        east = admin(p.east)
        create_topic(east, NewTopic("refunds", 1, 2))
        east.create_partitions([NewPartitions("orders", 2)])["orders"].result(30)
        try:
            until(lambda: (partitions(p.west, "refunds"), partitions(p.west, "orders")) == (1, 2), "the copies", 30)
        except Short:
            raise Short(f"the standby lacks a new topic or partition: {checked(p.west)}") from None
        write(p.east, "refunds", ["refund"])
        write(p.east, "orders", ["order"], partition=1)
        p.settle()
        need("weaker-replication" in checked(p.west)[1], f"the missing replicas are not named: {checked(p.west)}")
        p.command("switchover", p.west)
        need(read(p.west, "refunds") + read(p.west, "orders", 1) == ["refund", "order"], "the records did not cross")
        return "both were copied"


main(check)
