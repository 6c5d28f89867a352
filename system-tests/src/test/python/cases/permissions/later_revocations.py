"""The writer lifts a denial and adds grants that never cross, and dies. After the failover an operator makes the denial
again, and deletes one grant by name and one by its user. Those revocations must outlast the old writer's return, and
must not undo a grant that is made afterwards. CONTROL=1 lets the writer's changes cross before it dies."""

import time

from lib import CONTROL, main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic, unset
from secured import Keys

REVOKED = ("denied", "by-name", "by-filter")


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        for user in (*REVOKED, "kept"):
            keys.set_password("east", user, PASSWORD)
        keys.grant("east", "denied", "TOPIC", "eu.pay", "READ")
        keys.grant("east", "denied", "TOPIC", "eu.pay", permission="DENY")
        linked(keys)
        crossed(keys, "denied")
        if not CONTROL:
            p.lag()
        unset(keys, "east", "denied", "TOPIC", "eu.pay", permission="DENY")
        for user in ("by-name", "by-filter", "kept"):
            keys.grant("east", user, "TOPIC", "eu.pay", "READ")
        time.sleep(3)
        p.act("kill", "east")
        p.command("failover", p.west, *keys.operator)
        keys.grant("west", "denied", "TOPIC", "eu.pay", permission="DENY")
        unset(keys, "west", "by-name", "TOPIC", "eu.pay", "READ")
        keys.revoke("west", "by-filter")
        time.sleep(2)
        need(not any(reads(keys, "west", user, "eu.pay") for user in REVOKED), "inconclusive: no revocation applies")
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east, *keys.operator)
        until(lambda: reads(keys, "west", "kept", "eu.pay"), "the grant that nobody revoked crosses")
        until(lambda: all("revocation-pending" not in keys.problems(c, "eu")[1] for c in ("west", "east")), "a merge")
        time.sleep(2)
        back = [(c, user) for c in ("east", "west") for user in REVOKED if reads(keys, c, user, "eu.pay")]
        need(not back, f"the old writer's return undid later revocations: {back} read eu.pay")
        keys.grant("west", "by-filter", "TOPIC", "eu.pay", "READ")
        until(lambda: reads(keys, "east", "by-filter", "eu.pay"), "a later grant crosses")
        return "the revocations stand"


main(check, mode="async")
