"""Wildcard and prefixed ACLs while they cross, and while the link shrinks, flips and goes: no grant grows, no denial
lapses, and what the other cluster does opens only linked topics."""

import time

from lib import Java, attempt, main, need, pair, until, write
from rights import PASSWORD, alter, linked, reads, topic, unset
from secured import Keys

WRONG = []
USERS = ("etl", "late", "intern", "mallory", "analyst", "shop", "writer")


def settle(keys, source, target):
    """A grant that has arrived shows that all earlier changes have."""
    marker = f"marker{time.monotonic_ns()}"
    keys.grant(source, marker, "TOPIC", "eu.pay", "READ")
    until(lambda: keys.grants(target, marker), "a later grant crosses")
    time.sleep(1)


def expect(keys, what, cluster, user, opened=(), closed=()):
    got = {name: reads(keys, cluster, user, name) is not None for name in (*opened, *closed)}
    if got != {name: name in opened for name in got}:
        WRONG.append(f"{what}: {user} on {cluster} reads {got}")


def before_the_link(keys):
    for name in ("eu.pay", "eu.left"):
        topic(keys, "east", name, ["v"])
    topic(keys, "west", "employees", ["salaries"])
    for user in USERS:
        keys.set_password("east", user, PASSWORD)
    keys.grant("east", "etl", "TOPIC", "*", "READ")
    keys.grant("east", "shop", "TOPIC", "eu.", pattern="PREFIXED")
    for name in ("eu.pay", "eu.left"):
        keys.grant("east", "intern", "TOPIC", name, "READ")
    keys.grant("east", "intern", "TOPIC", "eu.", pattern="PREFIXED", permission="DENY")
    keys.grant("west", "mallory", "TOPIC", "employees", "READ")
    keys.grant("east", "writer", "TOPIC", "eu.pay")
    for cluster in ("east", "west"):
        keys.grant(cluster, "analyst", "TOPIC", "*", "READ")
        keys.grant(cluster, "analyst", "TOPIC", "e", pattern="PREFIXED", permission="DENY")
        keys.grant(cluster, "writer", "TOPIC", "*", permission="DENY")


def on_the_standby(keys):
    keys.grant("east", "mallory", "TOPIC", "*", permission="DENY")
    unset(keys, "east", "analyst", "TOPIC", "e", pattern="PREFIXED", permission="DENY")
    unset(keys, "east", "writer", "TOPIC", "*", permission="DENY")
    settle(keys, "east", "west")
    expect(keys, "a denial that crossed", "west", "mallory", ["employees"])
    keys.grant("west", "mallory", "TOPIC", "*", permission="DENY")
    settle(keys, "east", "west")
    expect(keys, "a denial made on both", "west", "mallory", closed=["employees"])
    expect(keys, "a denial lifted on the other cluster", "west", "analyst", ["eu.pay"], ["employees"])
    expect(keys, "a grant that crossed", "west", "etl", ["eu.pay"], ["employees"])


def after_a_flip(p, keys):
    p.command("switchover", p.west, *keys.operator)
    until(lambda: keys.problems("east", "eu")[0] == 0, "east is the standby", 90)
    # What is left of its denial must not cost it a producer ID.
    write(p.west, "eu.pay", ["idempotent"], **keys.login("writer", PASSWORD))
    alter(keys, "west", "--exclude-topics", "eu\\.left")
    expect(keys, "a grant, after its topic left", "west", "shop", ["eu.left"])
    for cluster in ("east", "west"):
        expect(keys, "a denial, after its topic left", cluster, "intern", closed=["eu.left", "eu.pay"])
    keys.grant("west", "late", "TOPIC", "*", "READ")
    unset(keys, "west", "intern", "TOPIC", "eu.", pattern="PREFIXED", permission="DENY")
    settle(keys, "west", "east")
    expect(keys, "a later grant", "east", "late", ["eu.pay"], ["eu.left"])
    expect(keys, "a later lift", "east", "intern", ["eu.pay"], ["eu.left"])
    keys.grant("west", "intern", "TOPIC", "eu.", pattern="PREFIXED", permission="DENY")
    keys.revoke("west", "shop")
    settle(keys, "west", "east")
    expect(keys, "a denial made again", "east", "intern", closed=["eu.pay", "eu.left"])
    for cluster in ("east", "west"):
        expect(keys, "a revocation", cluster, "shop", closed=["eu.pay", "eu.left"])


def needs_the_agent(p, keys):
    """Whether west's cluster would turn a plain node away."""
    tool = Java(p, "feature", "FeatureLevel", p.west, keys.operator[1], "twinlog.version")
    until(lambda: tool.lines, "the feature's level")
    return tool.lines != ["0"]


def without_the_link(p, keys):
    p.command("link delete", p.west, *keys.operator)
    time.sleep(5)
    expect(keys, "a grant, with no link", "west", "etl", ["eu.pay"], ["employees"])
    expect(keys, "a lifted denial, with no link", "west", "analyst", ["eu.pay"], ["employees"])
    need(not WRONG, WRONG)
    listed = attempt("permissions", "--bootstrap-server", p.west, *keys.operator).stdout
    need("User:etl" in listed, f"the narrowed grant is not listed: {listed}")
    need(needs_the_agent(p, keys), "a node without the agent may join, and would apply the wildcard grant in full")
    keys.revoke("west", "etl")
    until(lambda: not needs_the_agent(p, keys), "the agent can be removed once the grant is gone")


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        before_the_link(keys)
        linked(keys, "eu", "east", "west", "--vouch-producers-restarted")
        on_the_standby(keys)
        after_a_flip(p, keys)
        without_the_link(p, keys)
        return "every ACL applied where it should"


main(check)
