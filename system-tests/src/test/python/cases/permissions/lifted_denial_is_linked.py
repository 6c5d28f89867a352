"""East's wildcard denial is deleted on west, and so stays for east's own topics. One of those is then linked. Nobody has
deleted the denial on east, so that must be refused until it is added again. CONTROL=1 leaves out the deletion."""

from lib import CONTROL, attempt, main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic, unset
from secured import Keys


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        for name in ("eu.pay", "payroll"):
            topic(keys, "east", name, [name])
        keys.set_password("east", "alice", PASSWORD)
        keys.grant("east", "alice", "TOPIC", "*", "READ")
        keys.grant("east", "alice", "TOPIC", "*", "READ", permission="DENY")
        linked(keys)
        crossed(keys, "alice")
        p.command("switchover", p.west, *keys.operator)
        p.command("rejoin", p.east, *keys.operator)
        if not CONTROL:
            unset(keys, "west", "alice", "TOPIC", "*", "READ", permission="DENY")
            until(lambda: reads(keys, "east", "alice", "eu.pay"), "the deletion crosses")
        p.command("switchover", p.east, *keys.operator)
        p.command("rejoin", p.west, *keys.operator)
        need(not reads(keys, "east", "alice", "payroll"), "inconclusive: payroll is open before it is linked")
        wider = ("link", "alter", "--bootstrap-server", p.east, "--topics", r"eu\..*|payroll", *keys.operator)
        done = attempt(*wider)
        if done.returncode:
            need(not CONTROL and "alice" in done.stderr, f"inconclusive: link alter: {done.stderr}")
            keys.grant("east", "alice", "TOPIC", "*", "READ", permission="DENY")
            done = attempt(*wider)
            need(done.returncode == 0, f"the refusal's advice does not help: {done.stderr}")
        until(lambda: "payroll" in keys.root["west"].list_topics(timeout=10).topics, "payroll crosses")
        need(not reads(keys, "east", "alice", "payroll"), "linking payroll opened it")
        until(lambda: not reads(keys, "west", "alice", "payroll"), "the denial applies on west")
        return "the denial stands"


main(check)
