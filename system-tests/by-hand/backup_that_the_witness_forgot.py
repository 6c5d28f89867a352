"""As backup_behind_a_cut_line.py, but the witness cannot say how long the writer outlived its backup. `lost` must not be complete.

The witness has restarted before east's rejoin, and is down at west's. Run it with src/test/python/cases/run.
"""

import time

from books import address, brief, come_back, create, fail_over, lost, other, settle, stop_mirroring
from lib import main, named, need, pair, write


def check():
    with pair("--combined") as p:
        create(p, "pay")
        for writer in ("east", "west"):
            settle(p, other(writer))
            stop_mirroring(p, writer)
            for value in named(f"{writer}-saved", 0, 10):
                write(address(p, writer), "pay", [value])
                time.sleep(1)  # The disks show that the standby is away after four seconds.
            p.act("backup", writer)
            write(address(p, writer), "pay", named(f"{writer}-gone", 0, 10))
            fail_over(p, writer)
            p.act("restore", writer)
            p.act("kill", "witness")
            if writer == "east":
                p.act("start", "witness")
            come_back(p, writer)
            code, report = lost(p, other(writer))
            doubted = code == 1 and "lost the end" in str(report["unknown"])
            need(doubted, f"20 of {writer}'s are gone, and lost gives {brief(report)}")
        return "lost is incomplete both times"


main(check)
