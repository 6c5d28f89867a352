"""A topic joins a synchronous link with all its records in the writer's slow store. Live writes must not wait for that store,
and the standby must free its disk while it copies, although no recovery point covers those commits yet. With both stores
hanging, a switchover and a lossless failover then go through.
"""

import time

from confluent_kafka import Producer

from books import create, settle, values
from lib import QUIET, main, need, pair, until, write
from logs import create as create_on_east
from logs import extent, identical
from nodes import link
from synchronous import await_zero_loss
from tiers import FREED, TIERED, add, await_freed, begin, local_starts, store

DELAY_S = 2
WORDS = ("--drop-in-use", "--vouch-producers-restarted")
OLD = [f"old{i}-" + "x" * 100_000 for i in range(120)]


def timed_write(producer):
    began = time.monotonic()
    producer.produce("live", b"live", partition=0)
    need(producer.flush(30) == 0, "a live write hangs")
    return time.monotonic() - began


def check():
    with pair("--tiered", "--no-link", "--mode", "sync") as p:
        create_on_east(p, "cold", {**TIERED, **FREED, "segment.bytes": str(1 << 20)})
        payer = begin(p.east, "payer")
        for at in range(0, len(OLD), 10):
            add(payer, "cold", OLD[at : at + 10])
            payer.commit_transaction(30)
            payer.begin_transaction()
        await_freed(p, "east", "cold")
        end = extent(p.east, "cold")[1]
        peers = [p.layout["clusters"][name]["peer"] for name in ("east", "west")]
        made = link(p, *peers, "--mode", "sync", "--topics", "live", "--degrade-after", "never", *WORDS)
        need(made.returncode == 0, f"inconclusive: {made.stderr}")
        create(p, "live")
        await_zero_loss(p)

        store(p, "east", delay_ms=DELAY_S * 1000)
        p.command("link alter", p.east, "--topics", "live|cold", "--drop-in-use")
        producer, waits = Producer({"bootstrap.servers": p.east, "linger.ms": 0, **QUIET}), []

        def has_freed():
            waits.append(timed_write(producer))
            return len(waits) >= 20 and any(local_starts(p, "west", "cold"))

        until(has_freed, "the standby frees a segment", 120)
        need(local_starts(p, "west", "cold")[0] < end / 2, "the standby kept most of its first copy on disk")
        typical = sorted(waits)[len(waits) // 2]
        need(typical < 0.4, f"live writes took {typical:.1f} s during the first copy")
        store(p, "east", fail_percent=20)
        settle(p, "west")
        await_zero_loss(p)
        await_freed(p, "west", "cold")

        for cluster in ("east", "west"):
            store(p, cluster, delay_ms=600_000)
        p.command("switchover", p.west)
        write(p.west, "cold", ["switched"])
        await_zero_loss(p)
        p.act("kill", "west")
        need(p.command("failover", p.east)["lossless"], "the failover was not lossless")
        for cluster in ("east", "west"):
            store(p, cluster)
        p.act("start", "west")
        p.command("rejoin", p.west)
        write(p.east, "cold", ["failed over"])
        settle(p, "west")
        for cluster in ("east", "west"):
            await_freed(p, cluster, "cold")
            need(values(getattr(p, cluster), "cold") == [*OLD, "switched", "failed over"], f"{cluster} lacks records")
        identical(p, p.west)
        return f"{len(waits)} live writes took {typical * 1000:.0f} ms, and at most {max(waits) * 1000:.0f}"


main(check)
