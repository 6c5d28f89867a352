"""While the standby's region is lost, the writer's operator deletes a user's ACLs. The region is installed again under
a new cluster ID, and takes over. A grant that is then made there must stay. CONTROL=1 keeps the old cluster ID."""

import time

from lib import CONTROL, main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys

OWN = ("twinlog", "operator")


def install_again(keys, grants):
    keys.p.act("start", "west")
    keys.root["west"] = keys.super_user("west")
    for user in OWN:
        login = next(line for line in open(f"{keys.dir}/{user}.properties") if "jaas" in line)
        keys.set_password("west", user, login.split('"')[3])
    for made in keys.root["west"].create_acls(grants).values():
        made.result(30)
    time.sleep(2)


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        for name in ("eu.pay", "eu.rates"):
            topic(keys, "east", name, ["v"])
        keys.set_password("east", "alice", PASSWORD)
        keys.grant("east", "alice", "TOPIC", "eu.pay", "READ")
        linked(keys)
        crossed(keys, "alice")
        own = [acl for user in OWN for acl in keys.root["west"].describe_acls(keys.of(user)).result(30)]
        p.act("wipe" if CONTROL else "rebuild", "west")
        keys.revoke("east", "alice")
        install_again(keys, own)
        writer = p.layout["clusters"]["east"]["peer"]
        p.command("link replace-standby", p.east, "--writer", writer, "--vouch-peer-dead", *keys.operator)
        p.command("rejoin", p.west, *keys.operator)
        until(lambda: keys.problems("west", "eu")[0] == 0, "west is ready")
        p.command("switchover", p.west, *keys.operator)
        p.command("rejoin", p.east, *keys.operator)
        keys.grant("west", "alice", "TOPIC", "eu.rates", "READ")
        time.sleep(1)
        crossed(keys, "alice")
        need(keys.grants("west", "alice"), "the writer's acknowledged grant is gone")
        need(not reads(keys, "west", "alice", "eu.pay"), "the revoked grant came back")
        return "the grant stays"


main(check)
