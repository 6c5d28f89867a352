"""One file, exported from either cluster, changes a link, outlasts a switchover and makes the link again. It moves no
writer and deletes nothing, and each refusal has its code. Each cluster keeps its own Cruise Control topic."""

import json
from pathlib import Path

from confluent_kafka.admin import NewPartitions, NewTopic

from lib import admin, attempt, create_topic, main, need, pair, read, until, write
from linking import await_ready

METRICS = "strimzi.cruisecontrol.metrics"


def export(servers):
    return attempt("link", "export", "--bootstrap-server", servers).stdout


def answer(servers, *args):
    return json.loads(attempt(*args, "--bootstrap-server", servers, "--json").stdout)


def keeps_own_metrics(p):
    for name, servers in (("east", p.east), ("west", p.west)):
        client = admin(servers)
        create_topic(client, NewTopic(METRICS, 1, 1))
        write(servers, METRICS, [name])
        client.create_partitions([NewPartitions(METRICS, 2)])[METRICS].result(30)
    need([read(side, METRICS) for side in (p.east, p.west)] == [["east"], ["west"]], "the metrics were mirrored")


def check():
    with pair("--mode", "sync", "--combined") as p:
        file = Path(p.folder) / "links.yaml"

        def apply(servers, text, *more):
            file.write_bytes(("\ufeff" + text.replace("\n", "\r\n")).encode())
            return answer(servers, "link", "apply", "-f", file, *more)

        p.topics(pay=1, scratch=1)
        write(p.clients, "pay", ["first"])
        keeps_own_metrics(p)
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
        need(export(p.east) == first, "a dry run, a refusal or an empty file changed the link")

        need(apply(p.west, edited)["changes"], "the standby did not pass the change on")
        until(lambda: "scratch" in export(p.east) and export(p.east) == export(p.west), "the change on both clusters")
        await_ready(p.west, "main")
        need(answer(p.west, "failover")["code"] == "writer-alive", "a living writer has no code")
        need(
            answer(p.west, "link", "describe", "--link", "other")["code"] == "no-such-link", "a wrong name has no code"
        )
        p.command("switchover", p.west)
        await_ready(p.east, "main")
        need(apply(p.east, edited)["changes"] == [], "a switchover made the file differ")
        need(p.command("status", p.west)["role"] == "writer", "the file moved the writer")

        p.command("link delete", p.west)
        made = apply(p.west, edited, "--drop-in-use")
        need(made.get("changes"), f"the link was not made again: {made}")
        write(p.west, "pay", ["second"])
        until(lambda: read(p.east, "pay") == ["first", "second"], "the new link mirrors")
        need(apply(p.west, edited)["changes"] == [], "the new link differs from its file")
        p.act("kill", "east")
        until(lambda: answer(p.west, "check")["code"] == "not-ready", "check fails on the writer")
        need(answer(p.east, "check")["code"] == "no-answer", "a dead cluster passes for one that is not ready")
        return "the links matched the file"


main(check)
