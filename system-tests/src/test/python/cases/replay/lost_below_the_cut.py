"""After a lossless failover, the new writer loses a partition's last records with its power. The old writer then has their
only copy, so `lost` must count them and a replay must write them."""

import os
from pathlib import Path

from books import brief, come_back, create, fail_over, lost, replay, values
from lib import main, need, pair, until, write
from nodes import acknowledged, nodes
from synchronous import make_synchronous


def check():
    with pair("--combined") as p:
        create(p, "plain")
        make_synchronous(p, "never")
        write(p.east, "plain", ["synced"])
        (segment,) = Path(nodes(p, "west")[0]["log_dir"]).glob("plain-0/*.log")
        synced = segment.stat().st_size
        write(p.east, "plain", ["unsynced-1", "unsynced-2"])
        need(fail_over(p, "east")["lossless"], "inconclusive: the failover was not lossless")
        p.act("kill", "west")
        os.truncate(segment, synced)
        p.act("start", "west")
        until(lambda: p.command("status", p.west)["takes_writes"], "the new writer")
        need(acknowledged(p.west, "plain", 60) == [1], "inconclusive: the new writer lost nothing")

        need(not come_back(p, "east")["lossless"], "the rejoin says that its suffixes were never acknowledged")
        _, report = lost(p, "west")
        need((report["records"], report["lossless"]) == (2, False), f"lost gives {brief(report)}")
        outcome = replay(p, "east", "west", "--all")
        log = values(p.west, "plain")
        need(log[2:] == ["unsynced-1", "unsynced-2"], f"the writer has {log}, and the replay gave {outcome}")
        return "both records are counted and written again"


main(check)
