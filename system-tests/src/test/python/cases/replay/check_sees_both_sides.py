"""A failover would not work, and `check` must say so on the writer too: the standby cannot reach the witness, and then
its transaction log has no leader, because one of its two disks has failed."""

import json
import os
import subprocess

from lib import JARS, PROGRAMS, admin, attempt, main, need, pair, until
from nodes import nodes


def blocking(cluster):
    status = json.loads(attempt("check", "--bootstrap-server", cluster, "--json").stdout)
    return {problem["code"]: problem["text"] for problem in status.get("problems", []) if problem["blocking"]}


def check():
    with pair("--log-dirs", 2) as p:
        p.topics(t=1)
        p.settle()
        wrong = []
        p.act("cut", "west", "--to", "witness")
        until(lambda: "witness-silent" in blocking(p.west), "the standby misses the witness")
        found = blocking(p.east)
        if "witness-silent" not in found:
            wrong.append(f"with the standby cut off from the witness, the writer has {found}")
        p.act("heal", "west")

        node = nodes(p, "west")[0]
        settings = dict(line.strip().split("=", 1) for line in open(f"{node['dir']}/server.properties") if "=" in line)
        disks = settings["log.dirs"].split(",")
        move = [f"{PROGRAMS}/Dirs.java", p.west, str(node["id"]), "__transaction_state-.*", *disks]
        subprocess.run(["java", "-cp", JARS, *move], check=True, capture_output=True, timeout=120)
        os.rename(disks[1], disks[1] + ".failed")
        west = admin(p.west)

        def leaderless():
            partitions = west.list_topics(timeout=10).topics["__transaction_state"].partitions.values()
            return any(partition.leader < 0 for partition in partitions)

        until(leaderless, "the disk's failure", 90)
        for name, cluster in (("standby", p.west), ("writer", p.east)):
            found = blocking(cluster)
            if "__transaction_state" not in found.get("leaderless", ""):
                wrong.append(f"with the standby's transaction log offline, the {name} has {found}")
        need(not wrong, "; ".join(wrong))
        return "check fails on both clusters"


main(check, mode="async")
