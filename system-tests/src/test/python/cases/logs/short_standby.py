"""An old writer has rejoined and dropped its suffixes. While the new writer is dead, its logs come back short, or as they
were before the rejoin. A failover must open none that lacks its mark, and bring no suffix back, and `check`
must say so first.

`short` ends inside the range that it once quarantined. `unclean` does too, and has always allowed unclean elections.
`old` and `idle` are from before the rejoin, and the new writer added nothing to `idle`.
"""

import json
import shutil
import time

from files import lose_tail
from lib import attempt, main, named, need, pair, read, until, write
from logs import await_marks, configure, create, extent, named_in

TOPICS = ("short", "unclean", "old", "idle")
UNCLEAN = "unclean.leader.election.enable"


def check():
    with pair() as p:
        create(p, "unclean", {UNCLEAN: "true"})
        p.topics(short=1, old=1, idle=1)
        for topic in TOPICS:
            write(p.east, topic, named("base", 0, 10))
        until(lambda: all(extent(p.west, topic)[1] == 10 for topic in TOPICS), "the standby has the records")
        p.settle()
        p.lag()
        for topic in TOPICS:
            write(p.east, topic, named("lost", 0, 500))
        p.fail_over()
        disk = p.layout["clusters"]["east"]["brokers"][0]["log_dir"]
        for topic in ("old", "idle"):
            shutil.copytree(f"{disk}/{topic}-0", f"{p.folder}/{topic}-0")
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        for topic in TOPICS[:3]:
            write(p.west, topic, named("new", 0, 100), **{"batch.num.messages": 1})
        await_marks(p.west, p.east, TOPICS[:3])
        p.act("kill", "west")
        p.act("kill", "east/101")
        for topic in ("short", "unclean"):
            lose_tail(f"{disk}/{topic}-0", 0.5)
        for topic in ("old", "idle"):
            shutil.rmtree(f"{disk}/{topic}-0")
            shutil.copytree(f"{p.folder}/{topic}-0", f"{disk}/{topic}-0")
        p.act("start", "east/101")
        until(
            lambda: "copying-again" in attempt("check", "--bootstrap-server", p.east, "--json").stdout,
            "check names them",
            90,
        )
        pending = json.loads(attempt("failover", "--bootstrap-server", p.east, "--json").stdout)["pending"]
        need(set(pending) >= {"short-0", "unclean-0", "old-0"}, f"the failover left only {pending} closed")
        write(p.east, "idle", ["after"])
        need(read(p.east, "idle") == named("base", 0, 10) + ["after"], "the old disk's suffix is back")

        configure(p.east, "unclean", {UNCLEAN: "false"})
        configure(p.east, "short", {UNCLEAN: "true"})
        write(p.east, "short", ["after"])
        time.sleep(5)
        configure(p.east, "unclean", {UNCLEAN: "true"})
        write(p.east, "unclean", ["after"])
        until(lambda: named_in(p, p.east, "short") == {"short", "unclean"}, "both are reported as short")
        return "short logs opened only at the operator's order"


main(check, mode="async")
