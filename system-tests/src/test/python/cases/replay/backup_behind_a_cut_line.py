"""The writer is backed up behind a cut line, writes on, and dies. Restored from that backup, it must make `lost` incomplete.

A writer that only dies behind a cut line must leave it complete. The two regions take one part each.
"""

import time

from books import brief, come_back, create, fail_over, lost, settle, stop_mirroring
from lib import main, named, need, pair, write


def check():
    with pair("--combined") as p:
        create(p, "pay")
        write(p.east, "pay", named("a", 0, 10))
        settle(p, "west")
        stop_mirroring(p, "east")
        write(p.east, "pay", named("b", 0, 10))
        p.act("backup", "east")
        write(p.east, "pay", named("c", 0, 10))
        fail_over(p, "east")
        p.act("restore", "east")
        come_back(p, "east")
        code, report = lost(p, "west")
        need(code == 1 and "lost the end" in str(report["unknown"]), f"20 are gone, and lost gives {brief(report)}")

        settle(p, "east")
        stop_mirroring(p, "west")
        for value in named("d", 0, 5):
            write(p.west, "pay", [value])
            time.sleep(1)
        fail_over(p, "west")
        come_back(p, "west")
        code, report = lost(p, "east")
        need(code == 0 and report["records"] == 5, f"5 are gone, with no backup, and lost gives {brief(report)}")
        return "lost is incomplete only after the restore"


main(check, mode="async")
