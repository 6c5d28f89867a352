"""A line that is too narrow slows the producers, and costs no protection: not for one batch that outlasts `--degrade-after`,
nor for a burst. A marker that times out behind such a batch keeps its place in the log.
Once the link has been degraded, it returns although the producer offers several times the line's rate.
Nor does any one connection that stalls, in either direction, cost the protection."""

import json
import os
import time
from pathlib import Path

from confluent_kafka import Producer

from lib import QUIET, main, need, pair, say, twinlog, until
from markers import batches, segment
from nodes import Writer, nodes
from settling import Payer
from synchronous import make_synchronous

MB, RECORD = 1_000_000, 10_000


class Flood:
    """A producer with librdkafka's defaults, which is not idempotent and has no limit on its requests."""

    def __init__(self, p):
        self.producer, self.acknowledged, self.errors = Producer({"bootstrap.servers": p.east, **QUIET}), 0, []

    def offer(self, total, size=RECORD):
        for _ in range(total // size):
            self.producer.produce("t", os.urandom(size), on_delivery=self.answered)

    def answered(self, error, sent):
        self.errors += [error] if error else []
        self.acknowledged += len(sent)

    def is_waiting(self):
        waiting = self.producer.flush(0.2)
        need(not self.errors, f"writes failed: {self.errors[:1]}")
        return waiting


def stages(p):
    log = Path(nodes(p, "east")[0]["dir"], "node.log").read_text()
    return [line.split("protection=")[1] for line in log.splitlines() if "protection=" in line]


def stored(p, cluster="east"):
    return sum(file.stat().st_size for file in Path(nodes(p, cluster)[0]["log_dir"]).glob("t-0/*.log"))


def outlives_stalls(p):
    writer, known = Writer(p.east, "small"), len(stages(p))

    def stall(source, sink, which):
        how = ("--to", sink, "--for", "5s", f"--which={which}")
        busy = json.loads(twinlog("sandbox", "stall", "--dir", p.folder, source, *how))["connections"]
        # One at a time: by then a connection for receipts has been replaced.
        since = time.monotonic() + 1.5
        until(lambda: writer.acks and writer.acks[-1] > since, "writes")
        return busy

    until(lambda: writer.acks, "writes")
    for ends in (("east/101", "west"), ("west", "east/101")):
        # From the youngest, since a replacement moves those after it.
        for which in reversed(range(stall(*ends, -1) - 1)):
            stall(*ends, which)
    writer.stop()
    need(len(stages(p)) == known, f"one stalled connection degraded the link: {stages(p)[known:]}")
    need("A spare replaces" in Path(nodes(p, "west")[0]["dir"], "node.log").read_text(), "no records were stalled")


def stays_protected(p, flood, rate, total, size):
    p.act("slow", "east", "--to", "west", "--rate", rate)
    known, end = len(stages(p)), time.monotonic() + 120
    flood.offer(total, size)
    while flood.is_waiting():
        need(time.monotonic() < end, "the writes were not acknowledged")
        in_log = stored(p)
        flood.is_waiting()
        need(in_log - flood.acknowledged < 15 * MB, f"{in_log - flood.acknowledged} bytes await a receipt")
    degraded = [stage for stage in stages(p)[known:] if stage.startswith("DEGRADED")]
    need(not degraded, f"a standby that received bytes all the time degraded the link: {degraded}")


def marker_keeps_its_place(p, flood):
    payer, before = Payer(p.east, "payer", 1, "t"), stored(p)
    payer.begin()
    flood.offer(900_000, 900_000)
    until(lambda: flood.is_waiting() and stored(p) > before + 900_000, "the batch in the log")
    need(payer.finish(True) == 0 and payer.add("t") == 0, "the transaction did not end")
    log = Path(nodes(p, "east")[0]["dir"], "node.log").read_text()
    need("TimeoutException, retrying" in log, "inconclusive: the marker did not time out")
    need(payer.finish(False) == 0 and payer.add("t") == 0, "the next transaction did not end")
    need(payer.finish(False) == 0 and payer.add("t") == 0, "the last transaction did not end")
    markers = sum(batch[22] & 0x20 != 0 for batch in batches(segment(p, "east", "t")))
    need(markers == 3, f"three transactions left {markers} markers")


def returns(p, flood):
    p.act("pause", "west")
    flood.offer(50 * MB)
    need(flood.producer.flush(90) == 0, "the link did not degrade without its standby")
    p.act("resume", "west")
    began = time.monotonic()
    while not stages(p)[-1].startswith("HOLDING"):
        need(time.monotonic() - began < 240, "the link did not return")
        if flood.is_waiting() * RECORD < MB:
            flood.offer(3 * MB)
        time.sleep(0.3)
    lacked = stored(p) - stored(p, "west")
    need(lacked < 25 * MB, f"writes wait again behind a backlog of {lacked} bytes")
    say(f"it returned after {time.monotonic() - began:.0f} s")


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=1, small=1)
        make_synchronous(p, "2s")
        outlives_stalls(p)
        make_synchronous(p, "5s")
        flood = Flood(p)
        stays_protected(p, flood, "2MB", 40 * MB, RECORD)
        stays_protected(p, flood, "100KB", 900_000, 900_000)
        marker_keeps_its_place(p, flood)
        p.act("slow", "east", "--to", "west", "--rate", "2MB")
        returns(p, flood)
        return "the link stayed protected on a full line, and returned under its load"


main(check)
