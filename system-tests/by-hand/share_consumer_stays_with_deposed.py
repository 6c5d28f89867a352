"""Share consumers read while their writer is deposed and stays up. Each must follow to the new writer.
ISOLATE=1: the writer is cut off from the other sites instead. CONTROL=1: it is killed."""

import os
import time

from lib import CONTROL, Java, main, need, pair, write
from polling import finish

READERS = 6


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        readers = []
        for i in range(READERS):
            readers.append(Java(p, f"reader{i}", "ShareReader", p.clients, "t", f"queue{i}"))
            # This spreads their heartbeats.
            time.sleep(5 / READERS)
        finish(p.east, "t", [reader.lines for reader in readers])
        p.settle()
        if CONTROL:
            p.fail_over()
        elif os.environ.get("ISOLATE"):
            p.act("isolate", "east")
            p.command("failover", p.west)
        else:
            p.command("failover", p.west, "--depose-live-writer")
        write(p.west, "t", ["new"])
        end = time.monotonic() + 60
        while (stuck := [i for i, r in enumerate(readers) if "new" not in r.lines]) and time.monotonic() < end:
            time.sleep(0.3)
        refused = [open(f"{p.folder}/reader{i}.log").read().count("Node 101 was unable") for i in range(READERS)]
        need(not stuck, f"readers {stuck} read nothing in 60 s; the old writer refused {refused} fetches")
        return f"they followed after {refused} refusals"


main(check, mode="async")
