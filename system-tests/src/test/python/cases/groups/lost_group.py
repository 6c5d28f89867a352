"""A `latest` group begins on a degraded link, and is lost with its region. It is started again after the failover,
and should skip nothing that was written since."""

from lib import main, missing, named, need, pair, write
from polling import Polling, finish


def read_to_the_end(servers):
    member = Polling(servers, "lost", lambda c: c.subscribe(["t"]), **{"group.protocol": "consumer"})
    finish(servers, "t", [member.seen])
    return member.seen


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        p.settle()
        p.lag()
        read_to_the_end(p.east)
        p.act("kill", "east")
        p.command("failover", p.west, "--accept-loss")
        new = named("new", 0, 50)
        write(p.west, "t", new)
        need(not (gone := missing(new, read_to_the_end(p.west))), gone)
        return "nothing skipped"


main(check, known="50 of 50 skipped")
