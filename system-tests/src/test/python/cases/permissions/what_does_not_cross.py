"""Before the link, the standby denies an application writes, each cluster has its own 'admin' with All on the cluster,
and so has an application on the writer alone. Passwords must stay, and `check` must fail until both are mended,
as it must while the standby lacks a denial of such an application."""

import json

from lib import Short, attempt, main, need, pair, until, write
from rights import PASSWORD, topic, unset
from secured import Keys
from stock import soon


def said(p, keys):
    done = attempt("check", "--bootstrap-server", p.west, "--json", *keys.operator)
    problems = json.loads(done.stdout).get("problems", [])
    return done.returncode, " ".join(problem["text"] for problem in problems if problem["blocking"])


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay")
        for user in ("shop", "mighty"):
            keys.set_password("east", user, PASSWORD)
            keys.grant("east", user, "TOPIC", "eu.pay")
        keys.grant("east", "mighty", "BROKER", "kafka-cluster", "ALL")
        keys.grant("west", "shop", "TOPIC", "eu.pay", "WRITE", permission="DENY")
        for cluster in ("east", "west"):
            keys.grant(cluster, "admin", "BROKER", "kafka-cluster", "ALL")
            keys.set_password(cluster, "admin", f"only-for-{cluster}")
        until(lambda: keys.link("eu", "east", "west").returncode == 0, "the link")
        until(lambda: keys.logs_in("west", "shop", PASSWORD), "the users cross")
        wrong = []
        if keys.logs_in("west", "admin", "only-for-east"):
            wrong.append("east's administrator logs in on west")
        try:
            until(lambda: all(name in said(p, keys)[1] for name in ("User:shop", "mighty")), "both are named", 30)
        except Short:
            wrong.append(f"check does not block for both the denial and the missing user: {said(p, keys)}")
        need(not wrong, wrong)
        need(said(p, keys)[0] == 1, "check exits 0")
        until(lambda: keys.logs_in("west", "admin", "only-for-west"), "west's administrator keeps its password")
        unset(keys, "east", "shop", "TOPIC", "eu.pay", "WRITE", permission="DENY")
        keys.grant("east", "admin", "TOPIC", "eu.pay", "READ", permission="DENY")
        need(
            soon(lambda: "DENY READ TOPIC eu.pay" in keys.grants("west", "admin")),
            "the standby lacks a denial that a flip would lift",
        )
        unset(keys, "west", "admin", "TOPIC", "eu.pay", "READ", permission="DENY")
        need(soon(lambda: "User:admin" in said(p, keys)[1]), "check does not block for a denial that a flip would lift")
        keys.grant("west", "admin", "TOPIC", "eu.pay", "READ", permission="DENY")
        unset(keys, "east", "mighty", "BROKER", "kafka-cluster", "ALL")
        until(lambda: said(p, keys)[0] == 0, "check passes after its remedies", 90)
        p.command("switchover", p.west, *keys.operator)
        for user in ("shop", "mighty"):
            write(p.west, "eu.pay", ["after"], **keys.login(user, PASSWORD))
        return "check named both, and its remedies worked"


main(check)
