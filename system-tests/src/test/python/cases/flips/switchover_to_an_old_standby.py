"""A synchronous standby keeps its own offsets log short, since all of it must cross after a switchover. The old writer's earlier
shadow of that log is then of no use, and copying it again leaves the link lossless."""

from pathlib import Path

from backlogs import COMMITS, FILLER, fill_the_offsets_log
from lib import main, need, pair, until
from logs import commit
from nodes import nodes
from polling import stored
from synchronous import await_zero_loss, make_synchronous


def offsets_log_bytes(p):
    try:
        return sum(file.stat().st_size for file in Path(nodes(p, "west")[0]["log_dir"]).glob("__consumer_*/*.log"))
    except FileNotFoundError:
        return offsets_log_bytes(p)


def degradings(p):
    return [event["summary"] for event in p.command("history", p.east)["events"] if event["kind"] == "degraded"]


def check():
    with pair("--set", "log.cleaner.backoff.ms=500", "--set", "offsets.topic.segment.bytes=104857600") as p:
        p.topics(filler=50)
        make_synchronous(p, "never")
        commit(p.east, FILLER, "filler", 0)
        p.command("switchover", p.west)
        p.command("switchover", p.east)
        await_zero_loss(p)

        fill_the_offsets_log(p)
        until(lambda: stored(p.west, FILLER, "filler") == COMMITS - 1, "the last commit on the standby")
        until(lambda: offsets_log_bytes(p) < 4 << 20, "the standby's offsets log is short")

        before = degradings(p)
        p.command("switchover", p.west)
        commit(p.west, FILLER, "filler", COMMITS)
        p.act("kill", "west")
        need(p.command("failover", p.east, "--accept-loss")["lossless"], "the failover was not lossless")
        need(degradings(p) == before, f"the old writer stopped being level: {degradings(p)}")
        need(stored(p.east, FILLER, "filler") == COMMITS, "the new writer's commit is lost")
        return "the log was short, and was copied again at no risk"


main(check, mode="async")
