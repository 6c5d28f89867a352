"""Flip time must not grow with what is remote. With few remote segments and with many, no switchover, failover or rejoin may
read either store. Run it with src/test/python/cases/run."""

import glob
from collections import Counter
from pathlib import Path

from books import come_back, create, fail_over, settle
from lib import main, need, pair, write
from synchronous import await_zero_loss
from tiers import FREED, TIERED, await_freed

CLUSTERS = ("east", "west")


def calls(p):
    return Counter(kind for name in CLUSTERS for kind in Path(p.folder, name, "store", "calls").read_text().split())


def add_segments(p, count):
    write(p.east, "cold", ["x" * 600_000] * count)
    settle(p, "west")
    for cluster in CLUSTERS:
        await_freed(p, cluster, "cold")
    return len(glob.glob(f"{p.folder}/west/store/*/cold-0-*/*.log"))


def check():
    with pair("--tiered", "--mode", "sync") as p:
        create(p, "cold", settings={**TIERED, **FREED, "segment.bytes": str(1 << 20)})
        steps = {
            "switchover": lambda: p.command("switchover", p.west),
            "failover": lambda: fail_over(p, "west"),
            "rejoin": lambda: come_back(p, "west"),
        }
        reads = 0
        for more in (5, 195):
            segments = add_segments(p, more)
            for name, step in steps.items():
                if name != "rejoin":
                    await_zero_loss(p)
                before = calls(p)
                step()
                made = calls(p) - before
                reads += made["read"]
                print(f"{name} with {segments} remote segments: {dict(made)}")
        need(reads == 0, f"flips read the stores {reads} times")
        p.command("verify", p.west)
        need(calls(p)["read"] >= segments, "inconclusive: reads are not counted")
        return "no flip read a store"


main(check)
