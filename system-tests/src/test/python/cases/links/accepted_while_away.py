"""The standby loses the witness and goes down, and the writer is restored from a backup. The operator accepts that. The
writer must go on when the standby returns. CONTROL=1 leaves the standby its witness."""

import time

from books import values
from lib import CONTROL, main, named, need, pair, until, write
from nodes import acknowledged, checked


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.act("backup", "east")
        write(p.east, "t", named("before", 0, 100))
        p.settle()
        time.sleep(3)
        if not CONTROL:
            p.act("cut", "west", "--to", "witness")
            time.sleep(6)
        p.act("kill", "west")
        p.act("restore", "east")
        p.act("heal", "west")
        p.act("start", "east")
        until(lambda: "writer-restored" in checked(p.east)[1], "the restore is noticed")
        p.command("link accept-restore", p.east)
        need(acknowledged(p.east, "t", 30), "inconclusive: no writes after the acceptance")
        p.act("start", "west")

        def stopped():
            return "writer-restored" in checked(p.east)[1] and not acknowledged(p.east, "t", 4)

        until(lambda: checked(p.west)[0] == 0 or stopped(), "the standby follows, or the writer stops", 90)
        need(not stopped(), "the writer stopped again when the standby returned")
        need(acknowledged(p.east, "t", 30), "no writes once the standby follows")
        until(lambda: values(p.west, "t") == values(p.east, "t"), "the standby has the accepted records", 90)
        return "the writer goes on"


main(check)
