"""What `restore-topic` cannot give back to groups that do not cross. It is expected to fail, with each of these."""

import time

from deleting import kept_copies
from lib import Java, admin, committed, main, missing, named, need, pair, until, write
from linking import commit
from polling import finish
from queues import SETTINGS
from synchronous import await_zero_loss

LIMITS = ["the standby's own share group skips its backlog", "a cluster that is away at the restore gets no offsets"]


def check():
    with pair("--combined", "--set", "auto.create.topics.enable=false", *SETTINGS[:4]) as p:
        p.command("link alter", p.east, "--exclude-groups", "excluded")
        p.topics(t=1)
        first = Java(p, "first", "ShareReader", p.west, "t")
        finish(p.east, "t", [first.lines])
        time.sleep(2)
        first.process.kill()
        backlog = named("job", 0, 20)
        write(p.east, "t", backlog)
        commit(p.east, "excluded", "t", 5)
        await_zero_loss(p)
        east = admin(p.east)
        east.delete_topics(["t"])["t"].result(60)
        until(lambda: "t" in kept_copies(p, p.west), "the kept copy")
        p.command("switchover", p.west)
        await_zero_loss(p)

        p.lag()
        answer = p.command("link restore-topic", p.west, "--topic", "t")
        need("do not cross" in str(answer), f"the command does not say what it left out: {answer}")
        p.act("heal", "east")
        await_zero_loss(p)
        second = Java(p, "second", "ShareReader", p.west, "t")
        until(lambda: write(p.west, "t", ["last"]) or "last" in second.lines, "the last record", 120)
        seen = (missing(backlog, second.lines), committed(p.east, "excluded", "t") != 5)
        found = [limit for limit, shows in zip(LIMITS, seen) if shows]
        need(not found, ", ".join(found))
        return "each group has its place again"


main(check, known=", ".join(LIMITS))
