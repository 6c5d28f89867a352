"""A standby's volumes are saved after the witness last heard of them, as in its last second. It is then given a denial, and
goes back to that snapshot. It should not serve the denied user."""

from lib import admin, main, need, pair, until, write
from restores import roll_back, take_snapshot
from rights import may_read
from stock import ENFORCING, acl

GRANT, DENIAL = acl("allow * all topic pay"), acl("deny ANONYMOUS read topic pay")


def check():
    with pair("--combined", *ENFORCING, rtt_ms=0) as p:
        p.topics(pay=1)
        write(p.east, "pay", ["payment"])
        east, west = admin(p.east), admin(p.west)
        east.create_acls([GRANT])[GRANT].result(30)
        p.settle()
        p.lag()
        p.act("cut", "west", "--to", "witness")  # This makes the second last.
        p.act("pause", "west")
        take_snapshot(p, "west")
        p.act("resume", "west")
        west.create_acls([DENIAL])[DENIAL].result(30)
        until(lambda: may_read(p.west, "pay") is False, "the denial applies")
        p.act("kill", "west")
        roll_back(p, "west")
        p.act("kill", "east")
        p.act("heal", "west")
        p.act("start", "west")
        need(not may_read(p.west, "pay", 40), "the snapshot served a denied user")
        return "the denial held"


main(check, known="^the snapshot served a denied user$", race=True)
