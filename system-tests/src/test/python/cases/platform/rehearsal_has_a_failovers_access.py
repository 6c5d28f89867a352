"""A user is locked out on both clusters by a denial on all topics, and let in again on the writer. The standby then lets it
read the linked topic, and so must a rehearsal. A denial that was not lifted must hold there."""

from lib import attempt, main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic, unset
from secured import Keys

DENIAL = ("TOPIC", "*", "ALL", "LITERAL", "DENY")
USERS = ("billing", "thief")


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.orders", ["a"])
        linked(keys, "eu", "east", "west", "--mode", "sync")
        for user in USERS:
            keys.set_password("east", user, PASSWORD)
            keys.grant("east", user, "TOPIC", "eu.", "READ", "PREFIXED")
            for cluster in "east", "west":
                keys.grant(cluster, user, *DENIAL)
            crossed(keys, user)
        unset(keys, "east", "billing", *DENIAL)
        until(lambda: reads(keys, "west", "billing", "eu.orders"), "the standby lets the user in")
        try:
            clone = p.command("rehearsal start", p.west, "--port-offset", 50, *keys.operator)
            p.command("rehearsal serve", p.west, "--heap", "512m", *keys.operator)
            p.layout["clusters"]["clone"] = {"direct": clone["listeners"]["DIRECT"]}
            readers = [user for user in USERS if reads(keys, "clone", user, "eu.orders")]
        finally:
            attempt("rehearsal", "discard", "--bootstrap-server", p.west, *keys.operator)
        need(readers == ["billing"], f"the standby lets only billing read, and the clone {readers}")
        return "the clone judges as the standby does"


main(check)
