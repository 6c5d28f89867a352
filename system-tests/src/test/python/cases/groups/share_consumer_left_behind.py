"""A region is evacuated: a switchover, and then the old writer is shut down. A share consumer was busy with a batch meanwhile.
It must go on at the new writer. CONTROL=1 leaves the old writer running."""

import time

from lib import CONTROL, Java, main, need, pair, until, write

SHARE = (
    "--set",
    "share.coordinator.state.topic.replication.factor=1",
    "--set",
    "share.coordinator.state.topic.min.isr=1",
)
PATIENCE = 90


def check():
    with pair("--combined", *SHARE) as p:
        p.topics(t=1)
        java = Java(p, "share", "ShareReader", p.clients, "t")
        until(lambda: write(p.east, "t", ["hello"]) or time.sleep(1) or "hello" in java.lines, "the consumer reads", 90)
        time.sleep(3)
        java.tell("hold")
        until(lambda: "holding" in java.lines, "the consumer is busy")
        write(p.east, "t", ["batch"])
        p.settle()
        p.command("switchover", p.west)
        if not CONTROL:
            p.act("stop", "east")
        java.tell("go")
        began = time.monotonic()
        while "new" not in java.lines and time.monotonic() - began < PATIENCE:
            write(p.west, "t", ["new"])
            time.sleep(1)
        dialled = sum("could not be established" in line for line in open(f"{p.folder}/share.log"))
        need(
            "new" in java.lines,
            f"the share consumer read nothing from the new writer in {PATIENCE} s, and dialled a stopped broker {dialled} times",
        )
        return f"it went on after {time.monotonic() - began:.0f} s"


main(check)
