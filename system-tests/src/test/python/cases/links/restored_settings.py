"""The writer is restored from a backup in which a topic was still compacted, and the operator chooses the standby's copy.

Since the backup the topic was changed to cleanup.policy=delete, and has been given records that must all stay.
SETTING=retention does the same with retention.ms, raised since the backup. CONTROL=1 takes the backup after the change.
Another topic is the same on both clusters, until the restored writer's retention expires it.
"""

import os
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from lib import QUIET, admin, attempt, main, named, need, pair, read, say, until, write
from logs import configure, extent
from nodes import checked

SAME = named("same", 0, 20)
KEY, OLD, NEW = (
    ("retention.ms", "3600000", "-1")
    if os.environ.get("SETTING") == "retention"
    else ("cleanup.policy", "compact", "delete")
)


def setting(servers):
    client = admin(servers)
    return list(client.describe_configs([ConfigResource("topic", "t")]).values())[0].result(30)[KEY].value


def check():
    with pair(
        "--set",
        "log.retention.check.interval.ms=1000",
        "--set",
        "log.initial.task.delay.ms=1000",
        "--set",
        "log.cleaner.backoff.ms=1000",
    ) as p:
        east = admin(p.east)
        east.create_topics(
            [NewTopic("t", 1, 1, config={KEY: OLD, "segment.ms": "1000", "min.cleanable.dirty.ratio": "0.01"})]
        )["t"].result(30)
        p.topics(same=1)
        write(p.east, "same", SAME)
        p.settle()
        if not os.environ.get("CONTROL"):
            p.act("backup", "east")
        entry = ConfigEntry(KEY, NEW, incremental_operation=AlterConfigOpType.SET)
        for done in east.incremental_alter_configs(
            [ConfigResource("topic", "t", incremental_configs=[entry])]
        ).values():
            done.result(30)
        time.sleep(2)
        if os.environ.get("CONTROL"):
            p.act("backup", "east")
        producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
        values, then = named("v", 0, 1000), int(time.time() * 1000) - 2 * 3600000
        for i, value in enumerate(values):  # Two hours old, to stand in for the time that has passed.
            producer.produce("t", value.encode(), key=b"k%d" % (i % 10), partition=0, timestamp=then + i * 20)
            if i % 100 == 99:
                need(producer.flush(30) == 0, "inconclusive: writes")
        p.settle()
        time.sleep(3)
        need(read(p.west, "t") == values and setting(p.west) == NEW, "inconclusive: the standby's copy")
        p.act("restore", "east")
        p.act("start", "east")
        until(lambda: "writer-restored" in checked(p.west)[1], "the restore is noticed")
        # Expired before the standby has compared it, it could not be shown to be the same, and would stay closed.
        need(extent(p.east, "same") == (0, len(SAME)), "the restored writer lacks records of the unchanged topic")
        configure(p.east, "same", {"retention.ms": "1"})
        until(lambda: extent(p.east, "same")[0] == len(SAME), "the restored writer has expired records")
        time.sleep(5)
        held = setting(p.west)
        say("while the copies are held, the standby has", KEY, "=", held, "and", len(read(p.west, "t")), "records")
        p.command("failover", p.west, "--depose-live-writer")
        p.command("rejoin", p.east)
        time.sleep(20)
        left = [len(set(values) & set(read(side, "t"))) for side in (p.west, p.east)]
        saved = sum(
            len(attempt("quarantine", "export", "--bootstrap-server", side).stdout.splitlines())
            for side in (p.east, p.west)
        )
        need(
            left[0] == len(values),
            f"the standby's copy was chosen, but its {KEY} went back from {NEW} to {held}: the new writer has {left[0]} of "
            f"{len(values)} acknowledged records, the old one {left[1]}, and {saved} are in quarantine",
        )
        need(read(p.west, "same") == SAME, "the chosen copy lost what the restored writer's retention had expired")
        return "the standby's copy stands whole"


main(check, mode="async")
