"""The standby copies a log again, and its leader dies half-way. So does the writer.
The partition must open with all that had crossed, from the earlier copy that a follower has kept.
"""

import json
import os

from lib import attempt, main, need, pair, read, until, write
from logs import create, extent, state, trim

VALUES = [f"{i}-" + "x" * 100_000 for i in range(400)]


def check():
    with pair(brokers=2) as p:
        create(p, "t", {"min.insync.replicas": "1"})
        write(p.east, "t", VALUES, **{"batch.num.messages": 1})
        p.settle()
        trim(p.east, "t", 390)
        until(lambda: extent(p.west, "t") == (390, 400), "the standby has followed the deletion")
        p.command("link alter", p.east, "--throttle", "100000")
        p.settle()
        p.act("kill", "east")
        for broker in p.layout["clusters"]["east"]["brokers"]:
            if os.path.exists(checkpoint := broker["log_dir"] + "/log-start-offset-checkpoint"):
                os.remove(checkpoint)
        p.act("start", "east")
        until(lambda: (now := extent(p.west, "t"))[0] == 0 and now[1] > 0, "the new copy has begun", 120)
        p.act("kill", "east")
        keeper = state(p.west, "t").leader
        p.act("stop", f"west/{keeper}")
        live = p.west.split(",")[keeper % 2]
        need(extent(live, "t")[1] < 400, "inconclusive: the new copy was whole already")
        report = json.loads(attempt("failover", "--bootstrap-server", live, "--json").stdout)
        need("pending" in report, f"inconclusive: {report}")
        need("t-0" not in report["pending"], "the partition stays closed")
        write(live, "t", ["after"])
        need(read(live, "t") == VALUES[390:] + ["after"], f"the failover opened {extent(live, 't')}")
        return "the follower's earlier copy was put back"


main(check, mode="async")
