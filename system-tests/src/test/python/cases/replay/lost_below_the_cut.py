"""After a lossless failover, the new writer loses a partition's last records. It must not use their offsets again unasked,
nor call the failover lossless. The old writer has their only copy, and keeps it until the operator has chosen. Then `lost`
must count them and a replay must write them."""

import os
from pathlib import Path

from books import brief, create, fail_over, lost, replay, values
from lib import main, need, pair, until, write
from nodes import acknowledged, begin, nodes
from restores import await_problem
from synchronous import is_stored, make_synchronous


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
        need(not acknowledged(p.west, "plain", 10), "the new writer uses an offset below its cut again")
        await_problem(p.west, "writer-short", "plain-0")
        until(lambda: not lost(p, "west")[1]["lossless"], "the verdict is withdrawn")
        need(lost(p, "west")[0] == 1, "lost calls its list complete")

        p.act("start", "east")
        rejoin = begin("rejoin", "--bootstrap-server", p.east)
        await_problem(p.east, "copies-differ", "plain-0")
        need(is_stored(p, "plain", b"unsynced-2"), "the old writer has dropped the only copy")
        need(not acknowledged(p.west, "plain", 3), "the rejoin has opened the short log")
        p.command("link accept-restore", p.west)
        need(acknowledged(p.west, "plain", 60) == [1], "the chosen log does not go on from its end")
        need(rejoin.wait(120) == 0, "the rejoin failed")

        need(not p.command("rejoin", p.east)["lossless"], "the rejoin says that its suffixes were never acknowledged")
        _, report = lost(p, "west")
        need((report["records"], report["lossless"]) == (2, False), f"lost gives {brief(report)}")
        outcome = replay(p, "east", "west", "--all")
        log = values(p.west, "plain")
        need(log[2:] == ["unsynced-1", "unsynced-2"], f"the writer has {log}, and the replay gave {outcome}")
        return "both records are counted and written again"


main(check, mode="async")
