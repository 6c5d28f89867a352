"""A new link's first copy fills a narrow line. Producers must keep their rate meanwhile."""

import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, need, pair, until, write
from linking import link
from nodes import nodes

TEN_MB = ["x" * 100_000] * 100


def copied(p):
    return sum(file.stat().st_size for file in Path(nodes(p, "west")[0]["log_dir"]).glob("t-0/*.log"))


def check():
    with pair("--combined", "--no-link") as p:
        create_topic(admin(p.east), NewTopic("t", 1, 1))
        write(p.east, "t", 3 * TEN_MB)
        p.act("slow", "east", "--to", "west", "--rate", "300KB")
        link(p, "main", "--mode", "sync")
        until(lambda: copied(p) > 1_500_000, "the first copy is under way", 120)

        began = time.monotonic()
        write(p.east, "t", TEN_MB)
        took = time.monotonic() - began
        need(took < 25, f"writing 10 MB took {took:.0f} s")
        return f"writing 10 MB took {took:.1f} s"


main(check)
