"""Times a rehearsal's start on a wide pair that stores MEGABYTES (100), while a synchronous link takes writes.

It also counts what the start copied and read, which does not depend on how busy the machine is.
"""

import os
import time
from pathlib import Path

from confluent_kafka.admin import OffsetSpec

from lib import admin, main, need, patiently, say, until
from nodes import Writer
from synchronous import make_synchronous
from wide import PARTITIONS, await_copies, create_topics, fill, wide_pair

EACH = max(1, int(os.environ.get("MEGABYTES", 100)) * 100 // len(PARTITIONS))


def work_done(p):
    folders = list(Path(p.folder, "west").glob("*/*.rehearsal"))
    segments = [file.stat() for folder in folders for file in folder.glob("*/t*/*.log")]
    shared = [segment.st_size for segment in segments if segment.st_nlink > 1]
    copied = sum(segment.st_size for segment in segments) - sum(shared)
    read = sum(int(Path("/proc", (folder / "served").read_text(), "io").read_text().split()[1]) for folder in folders)
    return f"{len(shared)} segments of {sum(shared) / 1e6:.0f} MB linked, {copied / 1e6:.1f} MB copied, {read / 1e6:.0f} MB read"


def check():
    with wide_pair() as p:
        p.topics(live=12)
        create_topics(p)
        fill(p, EACH, 10_000)
        await_copies(p)
        make_synchronous(p, "1s")
        writer = Writer(p.east, "live")
        until(lambda: writer.acks, "live writes")
        say("filled")

        began = time.monotonic()
        p.command("rehearsal start", p.west)
        started = time.monotonic()
        clone = admin(p.command("rehearsal serve", p.west)["bootstrap_servers"])
        served = time.monotonic()
        asked = dict.fromkeys(PARTITIONS, OffsetSpec.latest())
        ends = patiently(lambda: {end.result(120).offset for end in clone.list_offsets(asked).values()}, 300)
        answered = time.monotonic()
        need(ends == {EACH}, f"the clone's logs end at {ends}")
        say(work_done(p))
        counted = time.monotonic()
        p.command("rehearsal discard", p.west)
        degraded = [event for event in p.command("history", p.east)["events"] if event["kind"] == "degraded"]
        return (
            f"start {started - began:.1f} s, serve {served - started:.1f} s, "
            f"every partition answered {answered - served:.1f} s later, discard {time.monotonic() - counted:.1f} s; "
            f"production's longest gap {writer.gap(began)} s, degraded {len(degraded)} times"
        )


main(check, mode="async")
