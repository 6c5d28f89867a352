"""The destination is backed up while a migration copies. The topic is cut over and joins the link, and a grant is revoked.
The region is then lost, and restored from that backup. The manual's steps must make it a standby, and must leave the live
writer's permissions alone."""

import time

from confluent_kafka.admin import AclBindingFilter

from lib import admin, attempt, main, named, need, pair, read, until, write
from nodes import SPARE, configure, nodes
from stock import AUTHORIZER, Node, acl, acls, java_login, need_all
from synchronous import await_zero_loss

NEEDED = {"allow alice read group shop", "allow alice write transactional_id shop"}
REVOKED = "allow eve write transactional_id shop"


def migrate(p, old):
    p.command("link alter", p.east, "--exclude-topics", "orders")
    old.topic("orders")
    old.write("orders", named("o", 0, 50))
    old.commit("shop", "orders", 20)
    old.grant(*NEEDED, REVOKED)
    for node in nodes(p, "east"):
        configure(node, java_login("admin", "source."), "twinlog.properties")
    p.command("migrate start", p.east, "--source", old.address, "--topics", "orders")
    p.act("backup", "east")
    p.command("migrate cutover", p.east)
    p.command("migrate forget", p.east)
    p.command("link alter", p.east, "--exclude-topics", "")
    until(lambda: "topics-joined" in str(p.command("history", p.east)), "the topic has joined")


def check():
    with pair("--combined", *AUTHORIZER, rtt_ms=10) as p:
        old, east, west = Node(f"{p.folder}/old", SPARE), admin(p.east), admin(p.west)
        try:
            old.start()
            old.ready()
            migrate(p, old)
            write(p.east, "orders", named("o", 50, 100))
            for done in east.delete_acls([acl(REVOKED, AclBindingFilter)]).values():
                done.result(30)
            await_zero_loss(p)
            need(
                p.fail_over()[0]["lossless"] and acls(west) >= NEEDED and REVOKED not in acls(west),
                "inconclusive: the failover lost something",
            )
            p.act("restore", "east")
            p.act("start", "east")
            time.sleep(15)  # Several of the migration's rounds.
            held = {"the revoked grant is back on the live writer": REVOKED not in acls(west)}
        finally:
            old.stop()
        p.command("link replace-standby", p.west, "--writer", p.layout["clusters"]["west"]["peer"])
        done = attempt("rejoin", "--bootstrap-server", p.east)
        held[f"the rejoin says: {done.stderr.strip()}"] = done.returncode == 0
        need_all(held)
        time.sleep(3)
        held[f"the live writer has lost {sorted(NEEDED - acls(west))}"] = acls(west) >= NEEDED
        need_all(held | {"the copy is wrong": len(read(p.east, "orders")) == 100})
        return "the backup became the standby, and the writer kept its permissions"


main(check)
