"""The writer comes back from a backup that was taken after a clean stop, just as the line was cut. Neither the disks nor
the standby show that. `lost` must not be complete, whether the witness has restarted since or is down."""

from books import address, brief, come_back, create, fail_over, lost, other, settle, stop_mirroring
from lib import main, named, need, pair, write


def check():
    with pair("--combined") as p:
        create(p, "pay")
        for writer in ("east", "west"):
            settle(p, other(writer))
            stop_mirroring(p, writer)
            p.act("stop", writer)
            p.act("backup", writer)
            p.act("start", writer)
            write(address(p, writer), "pay", named(f"{writer}-gone", 0, 10))
            fail_over(p, writer)
            p.act("restore", writer)
            p.act("kill", "witness")
            if writer == "east":
                p.act("start", "witness")
            come_back(p, writer)
            code, report = lost(p, other(writer))
            doubted = code == 1 and "lost the end" in str(report["unknown"])
            need(doubted, f"10 of {writer}'s are gone, and lost gives {brief(report)}")
        return "lost is incomplete both times"


main(check, mode="async")
