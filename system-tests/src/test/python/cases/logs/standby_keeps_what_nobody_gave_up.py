"""Ways in which the standby could come to lack records without anybody's word for that very loss."""

import os
import time
from pathlib import Path

from books import send
from lib import admin, attempt, comes_true, expect, main, named, need, pair, read, until, write
from logs import configure, create, exported, extent, named_in, trim
from nodes import checked, nodes
from synchronous import await_zero_loss, protection

UNCLEAN = {"unclean.leader.election.enable": "true"}


def namesake_is_dropped(p):
    """Two deleted topics have one name, and the operator accepts a deletion."""
    tool = admin(p.east)
    for value in ("wanted", "unwanted"):
        p.topics(twice=1)
        write(p.east, "twice", [value])
        tool.delete_topics(["twice"])["twice"].result(60)

    def kept():
        return [each["id"] for each in p.command("link deleted-topics", p.west)["topics"]]

    first, second = kept()
    for choice in ("twice", second):
        attempt("link", "accept-deletion", "--bootstrap-server", p.west, "--topic", choice, "--json")
    expect(kept() == [first], "the other topic of that name is gone too")


def first_copy_is_stranded(p):
    """The writer has deleted past the end of a copy that joins the link."""
    write(p.east, "behind", ["shared"])
    p.command("link alter", p.east, "--exclude-topics", "behind", "--drop-in-use")
    await_zero_loss(p)
    write(p.east, "behind", named("later", 0, 5))
    trim(p.east, "behind", 4)
    p.command("link alter", p.east, "--exclude-topics", "none")
    expect(comes_true(lambda: extent(p.west, "behind") == (4, 6)), "the added topic's copy stands still")
    tool = admin(p.east)
    tool.delete_topics(["behind"])["behind"].result(60)
    until(lambda: "topics-joined" in str(p.command("history", p.east)), "the end of the addition")
    await_zero_loss(p)


def own_records_vanish(p):
    """The writer deletes records between a topic's admission and its first comparison."""
    write(p.east, "back", ["shared"])
    p.command("link alter", p.east, "--exclude-topics", "back", "--drop-in-use")
    await_zero_loss(p)
    write(p.east, "back", ["own"])
    write(p.west, "back", named("other", 0, 5))
    p.command("switchover", p.west)
    await_zero_loss(p)
    p.command("link pause", p.west)
    p.command("link alter", p.west, "--exclude-topics", "none", "--discard-differences")
    trim(p.west, "back", 4)
    p.command("link resume", p.west)
    until(lambda: extent(p.east, "back") == (4, 6), "the copy")
    await_zero_loss(p)
    expect("own" in exported(p.east), "the standby's own record is in no quarantine")


def retention_overtakes(p):
    """The standby works off a backlog, all of which is due to expire."""
    p.act("kill", "west")
    send(p.east, "brief", [{"value": os.urandom(500_000)} for _ in range(40)])
    need(protection(p, p.east) == "degraded", "inconclusive: the link has not degraded")
    p.act("slow", "east", "--to", "west", "--rate", "500KB")
    p.act("start", "west")
    until(lambda: extent(p.west, "brief")[1] > 1, "the copy moves")
    need(extent(p.west, "brief")[1] < 30, "inconclusive: the backlog has crossed")
    configure(p.east, "brief", {"retention.ms": "1"})
    time.sleep(2)
    overtaken = extent(p.east, "brief")[0] > extent(p.west, "brief")[1]
    p.act("heal", "east")
    until(lambda: extent(p.east, "brief") == extent(p.west, "brief") == (40, 40), "the records expire")
    await_zero_loss(p)
    expect(not overtaken and "brief" not in named_in(p, p.west, "gap"), "retention overtook a copy that moved")


def halve(p, topics):
    """By hand, after a clean stop, so that no election and no disk shows it. Returns once the standby has compared."""
    before = {topic: extent(p.east, topic) for topic in topics}
    for node in nodes(p, "west"):
        p.act("stop", f"west/{node['id']}")
        for topic in topics:
            (log,) = Path(node["log_dir"]).glob(f"{topic}-0/*.log")
            os.truncate(log, log.stat().st_size // 2)
    p.act("start", "west")
    for topic in topics:
        until(lambda: f"{topic}-0" in short(p) or extent(p.east, topic) != before[topic], "a comparison", 90)


def short(p):
    return " ".join(problem for problem in checked(p.west)[1].split(" | ") if problem.startswith("writer-short"))


def check():
    eager = ("--set", "log.retention.check.interval.ms=200", "--set", "log.initial.task.delay.ms=0")
    with pair("--set", "auto.create.topics.enable=false", *eager) as p:
        p.topics(back=1, behind=1, idle=1)
        create(p, "lax", UNCLEAN)
        create(p, "brief", {"segment.bytes": "1048576"})
        await_zero_loss(p)
        for topic in ("lax", "idle"):
            for value in "abcd":
                write(p.east, topic, [value])
        for way in (namesake_is_dropped, retention_overtakes, first_copy_is_stranded, own_records_vanish):
            way(p)
        halve(p, ("lax", "idle"))
        expect(read(p.east, "lax") == list("abcd"), "a setting passed for an election")
        p.command("link accept-restore", p.west)
        until(lambda: extent(p.east, "idle") == (0, 2) and not short(p), "the standby follows the word")
        halve(p, ("idle",))
        expect(read(p.east, "idle") == list("ab"), "one word passed for two")
        return "the standby has all, in its copies or its quarantine"


main(check)
