"""Two links go from east to west. A grant of `kept` is on its way when `moved` alone fails over. East goes on writing `kept`,
and must describe its ACLs. Once it cannot, for a change that only `moved` has, librdkafka must not be left with an empty list."""

from confluent_kafka import KafkaException

from lib import admin, comes_true, expect, main, pair, until
from linking import AUTHORIZER, await_ready, create_topics, link
from nodes import metadata_log
from stock import acl, acls

MOVED, FIRST, LATE = "allow moved1 read topic moved", "allow kept1 read topic kept", "allow kept2 read topic kept"
GRANTS, DENIAL = {MOVED, FIRST, LATE}, "deny moved1 read topic moved"


def described(p):
    """None if the request fails."""
    try:
        return acls(admin(p.east))
    except KafkaException:
        return None


def check():
    with pair("--no-link", "--combined", *AUTHORIZER) as p:
        create_topics(p, "kept", "moved")
        for name in "kept", "moved":
            link(p, name, "--topics", name, "--groups", f"{name}.*", "--principals", f"User:{name}.*")
        await_ready(p.west, "kept", "moved")
        tool = admin(p.east)
        for done in tool.create_acls([acl(MOVED), acl(FIRST)]).values():
            done.result(30)
        for name in "kept", "moved":
            p.command("link alter", p.east, "--link", name, "--degrade-after", "never")
        p.lag()
        tool.create_acls([acl(LATE)])
        until(lambda: b"User:kept2" in metadata_log(p, "east"), "the writer has the grant")
        p.act("isolate", "east")
        p.command("failover", p.west, "--link", "moved", "--accept-loss")
        p.act("heal", "east")
        until(lambda: LATE in acls(admin(p.west)), "the grant crosses")
        until(lambda: p.command("status", p.east, "--link", "moved")["phase"].lower() == "deposed", "a deposition")
        expect(comes_true(lambda: described(p) == GRANTS, 20), "the writer of kept describes no ACLs")

        tool.create_acls([acl(DENIAL)])[acl(DENIAL)].result(30)
        until(lambda: described(p) != GRANTS, "the broker has the denial")
        expect(described(p) in (None, GRANTS | {DENIAL}), "librdkafka was given an empty list")
        return "the other link's ACLs are described"


main(check)
