"""A share group of one link that reads another link's topic, through switchovers and a failover of each."""

from coordinators import ONE_LOG
from lib import Java, need, pair, until, write
from linking import await_ready, create_topics, link
from queues import SETTINGS, acknowledge_next, need_only, take


def check_across_links(between):
    """`between(p)` is entered before the group's link fails over. What it yields is called before the topic's does."""
    with pair("--combined", "--no-link", *SETTINGS, *ONE_LOG) as p:
        create_topics(p, "t", "other")
        link(p, "records", "--topics", "t", "--groups", "none", "--degrade-after", "1s")
        link(p, "readers", "--topics", "other", "--groups", "queue")
        await_ready(p.west, "records", "readers")
        write(p.east, "t", ["held", "first", "second"], **{"linger.ms": 1000})
        member, got = take(p, "east", "earliest")
        need(len(got) == 3, f"inconclusive: the member got {got}")
        acknowledge_next(member, "first")
        for name in ("records", "readers"):
            p.command("switchover", p.west, "--link", name)
        member.process.kill()

        await_ready(p.east, "records", "readers")
        p.command("link pause", p.west, "--link", "records")
        write(p.west, "t", ["lost"])
        member, got = take(p, "west")
        need_only(got, ["held", "second", "lost"])
        for value in got[1:]:
            acknowledge_next(member, value)
        p.act("kill", "west")
        member.process.kill()
        with between(p) as wait:
            need(p.command("failover", p.east, "--link", "readers")["lossless"], "inconclusive: it was not lossless")
            wait()
            p.command("failover", p.east, "--link", "records", "--accept-loss")
        write(p.east, "t", ["new", "end"])
        reader = Java(p, "reader", "Queue", p.east, "read")
        until(lambda: "done" in reader.lines, "the last record", 120)
        need("new" in reader.lines, f"a new record was skipped: {reader.lines}")
        return "nothing came again, and nothing was skipped"
