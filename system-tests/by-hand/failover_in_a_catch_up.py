"""Times a failover once the standby has copied MEGABYTES (6000) of a larger backlog of transactions, in 12 partitions.

With BEHIND=1 the first transaction also ends a deeper backlog in another topic, so the failover must cut off all that was
copied. It needs six times that much disk.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from confluent_kafka import Producer

from lib import QUIET, main, need, pair, say, until
from nodes import begin, nodes, pids

WIDTH, RECORD, OVERHEAD = 12, 500_000, 200
COPIED = int(os.environ.get("MEGABYTES", 6000)) * 1_000_000
BEHIND = bool(os.environ.get("BEHIND"))
TRANSACTIONS = COPIED * 5 // 4 // (WIDTH * RECORD)


def write_backlog(p):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": "bulk", **QUIET})
    producer.init_transactions(60)
    value = os.urandom(RECORD)

    def commit(places):
        producer.begin_transaction()
        for topic, index in places:
            producer.produce(topic, value, partition=index)
        producer.commit_transaction(120)

    for _ in range(BEHIND * 3 * TRANSACTIONS // 50):
        commit([("deep", 0)] * 50)
    for number in range(TRANSACTIONS):
        commit([("bulk", index) for index in range(WIDTH)] + [("deep", 0)] * (number == 0))


def copied_records(p):
    """At least so many are in each partition's longest replica on the standby."""

    def size(node, index):
        return sum(file.stat().st_size for file in Path(node["log_dir"]).glob(f"bulk-{index}/*.log"))

    return [max(size(node, index) for node in nodes(p, "west")) // (RECORD + OVERHEAD) for index in range(WIDTH)]


def opening_times(producer, began):
    times = []
    for index in range(WIDTH):
        producer.produce(
            "bulk", "new", partition=index, on_delivery=lambda e, _: e or times.append(time.monotonic() - began)
        )
    producer.flush(300)
    need(len(times) == WIDTH, f"only {len(times)} partitions opened")
    return times


def check():
    with pair("--mode", "sync", "--no-light", brokers=2, rtt_ms=60, heap="2g") as p:
        p.topics(bulk=WIDTH, deep=1)
        p.settle()
        p.command("link pause", p.east)
        write_backlog(p)
        say("written")
        p.command("link resume", p.east)
        until(lambda: sum(copied_records(p)) * RECORD >= COPIED, "the catch-up", 600)
        for pid in pids(p, "east"):
            os.kill(pid, signal.SIGKILL)
        began = time.monotonic()
        records = copied_records(p)
        order = begin("failover", "--accept-loss", "--bootstrap-server", p.west)
        settings = {"enable.idempotence": True, "retry.backoff.max.ms": 100, **QUIET}
        until(lambda: p.command("status", p.west)["role"] == "writer", "the promotion", 300)
        opened = opening_times(Producer({"bootstrap.servers": p.west, **settings}), began)
        say(*[line for line in order.communicate()[0].splitlines() if line.startswith("Time:")])

        cuts = [e["cut_offset"] for e in p.command("failover", p.west)["partitions"] if e["topic"] == "bulk"]
        kept = cuts[0] // 2  # A record and its marker.
        need([cut // 2 for cut in cuts] == [kept] * WIDTH, f"transactions are torn by the cuts {cuts}")
        need(kept < TRANSACTIONS, "inconclusive: the catch-up had ended")
        for node in nodes(p, "east"):
            shutil.rmtree(node["log_dir"])
        until(lambda: not any(Path(p.folder, "west").rglob("twinlog-held*")), "the quarantine has it all", 600)
        stored = time.monotonic() - began
        logs = "".join(Path(node["dir"], "node.log").read_text() for node in nodes(p, "west"))
        say(logs.count("Stored the held range"), "ranges were held as files, and the others stored before the opening")
        dropped = sum(max(0, each - kept) for each in records)
        saved = p.command("quarantine list", p.west, "--by", "topic")["records"].get("bulk", 0)
        need(saved >= dropped, f"the quarantine has {saved} of {dropped} records")
        return (
            f"{sum(records) * RECORD / 1e9:.1f} GB copied and {saved * RECORD / 1e9:.2f} GB cut off; from the writer's death, "
            f"{opened[0]:.1f} s to the first partition's write, {opened[-1]:.1f} s to the last's, "
            f"and {stored:.0f} s until the quarantine had it all"
        )


main(check)
