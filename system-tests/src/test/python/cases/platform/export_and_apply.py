"""One file, exported from either cluster, changes a link, outlasts a switchover and makes the link again. It moves no
writer and deletes nothing, and each refusal has its code. Each cluster keeps its own Cruise Control topic.
The pair is secured, and a login that may only describe it can export but not apply."""

import json
from pathlib import Path

from confluent_kafka.admin import NewPartitions, NewTopic

from lib import attempt, create_topic, main, need, pair, read, until, write
from rights import await_ready
from secured import Keys

METRICS = "strimzi.cruisecontrol.metrics"


class User:
    def __init__(self, keys, name):
        self.flags = ("--command-config", f"{keys.dir}/{name}.properties")
        self.file = Path(keys.p.folder) / "links.yaml"

    def export(self, servers):
        return attempt("link", "export", "--bootstrap-server", servers, *self.flags).stdout

    def answer(self, servers, *args):
        return json.loads(attempt(*args, "--bootstrap-server", servers, "--json", *self.flags).stdout)

    def apply(self, servers, text, *more):
        self.file.write_bytes(("\ufeff" + text.replace("\n", "\r\n")).encode())
        return self.answer(servers, "link", "apply", "-f", self.file, *more)


def keeps_own_metrics(p, keys):
    login = keys.operators_login()
    for name, servers in (("east", p.east), ("west", p.west)):
        client = keys.root[name]
        create_topic(client, NewTopic(METRICS, 1, 1))
        write(servers, METRICS, [name], **login)
        client.create_partitions([NewPartitions(METRICS, 2)])[METRICS].result(30)
    need(
        [read(side, METRICS, **login) for side in (p.east, p.west)] == [["east"], ["west"]], "the metrics were mirrored"
    )


def check():
    with pair("--mode", "sync", "--combined", "--secured") as p:
        keys = Keys(p)
        operator, monitor, login = User(keys, "operator"), User(keys, "monitor"), keys.operators_login()
        export, answer, apply = operator.export, operator.answer, operator.apply
        for name in ("pay", "scratch"):
            create_topic(keys.root["east"], NewTopic(name, 1, 1))
            until(lambda: name in keys.root["west"].list_topics(timeout=30).topics, f"{name} on the standby")
        write(p.clients, "pay", ["first"], **login)
        keeps_own_metrics(p, keys)
        until(lambda: export(p.east) == export(p.west), "one export from both clusters")
        first = export(p.east)
        need(apply(p.east, first)["changes"] == [], "an export differs from its own link")
        edited = first.replace("throttle: 0", "throttle: 20MB").replace("exclude-topics: []", "exclude-topics: scratch")
        plan = [change["text"] for change in apply(p.east, edited, "--dry-run")["changes"]]
        need(len(plan) == 3 and "stop mirroring topic scratch" in plan, f"the plan is {plan}")
        for text, code in (
            (edited.replace("scratch", "pay"), "in-use"),
            (edited.replace("20MB", "fast"), "bad-file"),
            (edited + "- link: second\n", "bad-file"),
        ):
            refusal = apply(p.east, text)
            need(refusal.get("code") == code, f"no {code}, but {refusal}")
        need(apply(p.east, "links: []\n")["notes"], "a link that the file lacks is not named")
        need(monitor.export(p.west) == first, "a monitor gets another export")
        for side in (p.east, p.west):
            refusal = monitor.apply(side, edited)
            need(refusal.get("code") == "not-authorized", f"a monitor's change gets {refusal}")
        need(export(p.east) == first, "a dry run, a refusal or an empty file changed the link")

        need(apply(p.west, edited)["changes"], "the standby did not pass the change on")
        until(lambda: "scratch" in export(p.east) and export(p.east) == export(p.west), "the change on both clusters")
        await_ready(keys, "west", "main")
        need(answer(p.west, "failover")["code"] == "writer-alive", "a living writer has no code")
        need(
            answer(p.west, "link", "describe", "--link", "other")["code"] == "no-such-link", "a wrong name has no code"
        )
        p.command("switchover", p.west, *keys.operator)
        await_ready(keys, "east", "main")
        need(apply(p.east, edited)["changes"] == [], "a switchover made the file differ")
        need(p.command("status", p.west, *keys.operator)["role"] == "writer", "the file moved the writer")

        p.command("link delete", p.west, *keys.operator)
        made = apply(p.west, edited, "--drop-in-use")
        need(made.get("changes"), f"the link was not made again: {made}")
        write(p.west, "pay", ["second"], **login)
        until(lambda: read(p.east, "pay", **login) == ["first", "second"], "the new link mirrors")
        need(apply(p.west, edited)["changes"] == [], "the new link differs from its file")
        p.act("kill", "east")
        until(lambda: answer(p.west, "check")["code"] == "not-ready", "check fails on the writer")
        need(answer(p.east, "check")["code"] == "no-answer", "a dead cluster passes for one that is not ready")
        return "the links matched the file"


main(check)
