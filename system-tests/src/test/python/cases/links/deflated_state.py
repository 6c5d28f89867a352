"""What a link of over 90,000 partitions does, with both thresholds lowered: it may outgrow the earlier release's limit, and its
deflated state lasts through a switchover, a restart and a lossy failover."""

import os

from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

from lib import admin, main, named, need, pair, read, until, write
from nodes import metadata_log, restart
from synchronous import await_zero_loss

os.environ["JAVA_TOOL_OPTIONS"] = "-Dtwinlog.plain.link.partitions=20 -Dtwinlog.plain.value.characters=50"


def refusal(p, topic, partitions):
    client = admin(p.east)
    try:
        return client.create_topics([NewTopic(topic, partitions, 1)])[topic].result(30)
    except KafkaException as refused:
        return str(refused)


def check():
    with pair("--combined") as p:
        refused = refusal(p, "wide", 30)
        need(refused and "at most 20" in refused, f"a link grew before its controller knew that it may: {refused}")
        p.topics(t=12)
        until(lambda: all(b"/deflates#0" in metadata_log(p, side) for side in ("east", "west")), "the notes")
        p.topics(wide=30)
        write(p.east, "wide", named("a", 0, 5), partition=29)
        await_zero_loss(p)

        p.command("switchover", p.west)
        log = metadata_log(p, "west")
        need(b"deflate:" in log[log.index(b"/cuts#0") :][:30], "inconclusive: the cuts are not deflated")
        write(p.west, "wide", named("a", 5, 10), partition=29)
        restart(p, "east")
        await_zero_loss(p)
        p.act("cut", "west", "--to", "east")
        write(p.west, "wide", ["lost"], partition=29)
        p.act("kill", "west")
        p.command("failover", p.east, "--accept-loss")
        write(p.east, "wide", ["new"], partition=29)
        found = read(p.east, "wide", 29)
        need(found == [*named("a", 0, 10), "new"], f"the log has {found}")
        return "it grew, and flipped twice"


main(check)
