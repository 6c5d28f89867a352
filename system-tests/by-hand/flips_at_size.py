"""Times two switchovers and a late failover of a wide, idle link, by its brokers' own logs.
PARTITIONS (12000) have one replica each, on BROKERS (3) a side. A broker needs a file for each."""

import re
import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, main, pair, say, twinlog, until
from wide import PARTITIONS, TOPICS, WIDTH

TIMES = re.compile(r"(Flip|Mirror) times: .* generation=(\d+) .*\{(.*)}")
AT_ONCE = 16


def create_topics(p):
    client = admin(p.east)
    for first in range(0, len(TOPICS), AT_ONCE):
        topics = [NewTopic(topic, WIDTH, 1) for topic in TOPICS[first : first + AT_ONCE]]
        for made in client.create_topics(topics, request_timeout=120, operation_timeout=120).values():
            made.result()


def await_level(standby):
    def is_level():
        words = attempt("status", "--bootstrap-server", standby).stdout
        return all(part in words for part in ("(following)", "zero-loss", f"{len(PARTITIONS):,} partitions"))

    until(
        lambda: is_level() and attempt("switchover", "--dry-run", "--bootstrap-server", standby).returncode == 0,
        "level",
        240,
    )
    say("level")


def show_times(p):
    logs = "".join(log.read_text(errors="replace") for log in Path(p.folder).glob("*/*/node.log"))
    # Of the mirrors, only one broker's.
    lines = {(generation, kind, "handover" in ms): ms for kind, generation, ms in TIMES.findall(logs)}
    for (generation, *_), ms in sorted(lines.items()):
        print(generation, ms)


def check():
    with pair("--no-light", brokers=3, rtt_ms=60, heap="4g") as p:
        try:
            create_topics(p)
            say("created")
            for standby in (p.west, p.east):
                await_level(standby)
                twinlog("switchover", "--bootstrap-server", standby)
            await_level(p.west)
            p.act("kill", "east")
            time.sleep(5)
            twinlog("failover", "--bootstrap-server", p.west)
        finally:
            show_times(p)
        return f"{len(PARTITIONS)} partitions flipped"


main(check)
