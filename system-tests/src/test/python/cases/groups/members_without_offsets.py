"""Members are busy through a failover, and have no offset where they stand: in a quiet partition, as static members that
have never committed, or in a group that began within the loss. With "latest" each must get all that came after it began,
and nothing from before, also if it took another's place. With "earliest" it gets the whole log. A group that begins after the failover starts at the end."""

import time

from confluent_kafka import TopicPartition

from lib import Java, admin, main, named, need, pair, read, until, write
from polling import Polling, stored

PROTOCOLS = ("classic", "consumer")
PARTITIONS = {"accounts": 2, "alerts": 1, "rates": 1, "tail": 1, "orders": 1}


def join(p, group, topic, **settings):
    """Returns once the member has a position in each partition."""
    settings = {"enable.partition.eof": True, **settings}
    member = Polling(p.clients, group, lambda consumer: consumer.subscribe([topic]), **settings)
    until(lambda: len(member.ended) == PARTITIONS[topic], f"{group} has its positions")
    return member


def check():
    with pair("--combined") as p:
        p.topics(**PARTITIONS)
        old, kept, new = named("old", 0, 20), named("kept", 0, 50), named("new", 0, 50)
        for topic, partition in [("accounts", 1), ("rates", 0), ("orders", 0)]:
            write(p.east, topic, old, partition)
        east = admin(p.east)
        for deleted in east.delete_records([TopicPartition("orders", 0, 5)]).values():
            deleted.result(30)

        # The members of librdkafka all have its default client ID.
        members, expected = {}, {}
        for protocol in PROTOCOLS:
            own = {"group.protocol": protocol}
            static = {**own, "group.instance.id": "pod-0"}
            for name, topic, settings, records in [
                ("quiet", "accounts", own, kept + new),
                ("empty", "alerts", static, new),
                ("static", "rates", static, kept + new),
            ]:
                group = f"{name}-{protocol}"
                members[group], expected[group] = join(p, group, topic, **settings), records
        tail = {"group.instance.id": "pod-0", "enable.auto.commit": False}
        predecessor = join(p, "tail", "tail", **tail)
        predecessor.hold()
        predecessor.consumer.close()
        write(p.east, "tail", old)
        members["tail"], expected["tail"] = join(p, "tail", "tail", **tail), new
        write(p.east, "accounts", ["hello"])
        for protocol in PROTOCOLS:
            until(lambda: stored(p.west, f"quiet-{protocol}", "accounts") == 1, "a commit on the standby")
        for member in members.values():
            member.hold()
        write(p.east, "accounts", kept, 1)
        write(p.east, "rates", kept)
        p.settle()
        until(lambda: read(p.west, "orders") == old[5:], "the log's start on the standby")

        p.lag()
        write(p.east, "orders", named("lost", 0, 100))
        javas = {
            f"java-{protocol}": Java(
                p, protocol, "Reader", p.clients, "orders", f"group.id=java-{protocol}", f"group.protocol={protocol}"
            )
            for protocol in PROTOCOLS
        }
        for protocol in PROTOCOLS:
            group = f"lost-{protocol}"
            members[group], expected[group] = join(p, group, "orders", **{"group.protocol": protocol}), new
        hasty = {"session.timeout.ms": 6000, "heartbeat.interval.ms": 500, "client.id": "hasty"}
        members["timed-out"], expected["timed-out"] = join(p, "timed-out", "orders", **hasty), new
        members["earliest"] = join(p, "earliest", "orders", **{"auto.offset.reset": "earliest"})
        members["earliest"].hold()
        members["earliest"].seen.clear()
        expected["earliest"] = old[5:] + new
        for java in javas.values():
            until(lambda: "assigned" in java.lines, "Java has its position", 120)
            java.tell("hold")
            until(lambda: "holding" in java.lines, "Java is busy")
        for member in members.values():
            member.hold()

        p.act("kill", "east")
        # So that the shortest session runs out, and its member forgets its ID.
        time.sleep(7)
        p.command("failover", p.west)
        places = [("accounts", 1), ("alerts", 0), ("rates", 0), ("tail", 0), ("orders", 0)]
        for topic, partition in places:
            write(p.west, topic, new, partition)
        later = join(p, "later", "orders", **{"client.id": "later", "session.timeout.ms": 300000})
        # Longer than a heartbeat's interval, so that they wake to their dismissal and not to their buffers.
        time.sleep(8)
        for member in members.values():
            member.busy = False
        for java in javas.values():
            java.tell("go")

        seen = {group: member.seen for group, member in members.items()} | {"later": later.seen}
        seen |= {group: java.lines for group, java in javas.items()}
        expected |= dict.fromkeys(javas, new) | {"later": []}
        until(lambda: all_end(p, places, seen.values()), "the end", 120)
        wrong = {}
        for group, values in seen.items():
            got = list(dict.fromkeys(value for value in values if value.startswith(("old", "kept", "new"))))
            if got != expected[group]:
                wrong[group] = f"{len(got)} records, from {got[:1]}, for {len(expected[group])}"
        need(not wrong, wrong)
        return "each got what came after it began"


def all_end(p, places, readers):
    for topic, partition in places:
        write(p.west, topic, ["end"], partition)
    return all("end" in seen for seen in readers)


main(check, mode="async")
