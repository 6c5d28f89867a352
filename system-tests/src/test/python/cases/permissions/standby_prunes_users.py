"""A tool that reconciles the standby with its own files keeps deleting a user, its grant and a topic there. None of that
may reach production, not even once the line is cut and the controller has restarted, and `check` and a switchover's dry
run must name it. Nor may a deletion that is first asked for behind the cut line. A denial is taken there, and crosses."""

import json

from confluent_kafka import KafkaError, KafkaException

from lib import attempt, main, need, pair, until
from rights import PASSWORD, reads, topic
from secured import Keys


def prune(keys, when, user="shop"):
    for what, change in (
        ("grant", lambda: keys.revoke("west", user)),
        ("user", lambda: keys.delete_user("west", user)),
        ("topic", lambda: keys.root["west"].delete_topics(["pay"])["pay"].result(30)),
    ):
        try:
            change()
        except KafkaException as refusal:
            need(refusal.args[0].code() == KafkaError.POLICY_VIOLATION, f"{when}, the {what} got {refusal}")
        else:
            need(False, f"{when}, the standby deleted the writer's {what}")


def named(p, keys, *command):
    done = attempt(*command, "--bootstrap-server", p.west, "--json", *keys.operator)
    texts = [each["text"] for each in json.loads(done.stdout).get("problems", []) if each["code"] == "refused-changes"]
    return all(name in str(texts) for name in ("ACL(User:shop", "SCRAM(shop", "delete pay"))


def check():
    with pair("--secured") as p:
        keys = Keys(p)
        topic(keys, "east", "pay", ["payment"])
        for user in ("shop", "thief"):
            keys.set_password("east", user, PASSWORD)
            keys.grant("east", user, "TOPIC", "pay", "READ")
            until(lambda: keys.grants("west", user), f"the grant of {user} crosses")
        until(lambda: "pay" in keys.root["west"].list_topics(timeout=10).topics, "the topic crosses")
        prune(keys, "while the writer answers")
        need("refused-changes" not in keys.problems("west", "main")[1], "one refusal is taken for a reconciler")
        prune(keys, "at the second try")
        until(lambda: named(p, keys, "check"), "check names the refused changes")
        need(named(p, keys, "switchover", "--dry-run"), "the dry run does not name the refused changes")

        p.lag()
        prune(keys, "at a first try behind a cut line", "thief")
        controller = f"west/{p.layout['clusters']['west']['controllers'][0]['id']}"
        p.act("stop", controller)
        p.act("start", controller)
        keys.grant("west", "thief", "TOPIC", "pay", permission="DENY")
        prune(keys, "behind a cut line")
        p.act("heal", "east")
        until(lambda: not reads(keys, "east", "thief", "pay"), "the acknowledged revocation crosses")
        need(reads(keys, "east", "shop", "pay") == "payment", "the pruned user lost its access on the writer")
        return "the writer keeps its user, and an urgent revocation still counts"


main(check, mode="async")
