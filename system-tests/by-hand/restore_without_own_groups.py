"""`restore-topic` cannot give a share group that does not cross its place back. It is expected to fail."""

import time

from deleting import kept_copies
from lib import Java, admin, main, missing, named, need, pair, until, write
from polling import finish
from queues import SETTINGS
from synchronous import await_zero_loss


def check():
    with pair("--combined", "--set", "auto.create.topics.enable=false", *SETTINGS[:4]) as p:
        p.topics(t=1)
        first = Java(p, "first", "ShareReader", p.west, "t")
        finish(p.east, "t", [first.lines])
        time.sleep(2)
        first.process.kill()
        backlog = named("job", 0, 20)
        write(p.east, "t", backlog)
        await_zero_loss(p)
        east = admin(p.east)
        east.delete_topics(["t"])["t"].result(60)
        until(lambda: "t" in kept_copies(p, p.west), "the kept copy")
        p.command("switchover", p.west)
        await_zero_loss(p)

        p.command("link restore-topic", p.west, "--topic", "t")
        await_zero_loss(p)
        second = Java(p, "second", "ShareReader", p.west, "t")
        until(lambda: write(p.west, "t", ["last"]) or "last" in second.lines, "the last record", 120)
        need(not missing(backlog, second.lines), "the standby's own share group skips its backlog")
        return "the group has its place again"


main(check, known="skips its backlog")
