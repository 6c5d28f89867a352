"""A transactional ID that has written nothing starts again, on a cluster that writes two links of some topics."""

from coordinators import ONE_LOG, instance, is_silent
from lib import need, pair, until
from linking import create_topics, link
from settling import Payer


def restart_and_fail_over(hinder):
    """`hinder` keeps the second start from crossing on link "link-a"."""
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        create_topics(p, "a", "b")
        for name in ("a", "b"):
            link(p, f"link-{name}", "--topics", name, "--groups", name, "--mode", "sync", "--degrade-after", "never")
        until(lambda: p.command("status", p.west, "--link", "link-a")["protection"] == "zero-loss", "zero loss")
        first = Payer(p.east, "unused", 1, "a")
        # A linked write waits until all of that log has crossed.
        Payer(p.east, "other", 1, "a").pay()
        hinder(p)
        is_fenced = not is_silent(lambda seconds: instance(p, first.name).init_transactions(5 * seconds))
        p.act("kill", "east")
        need(
            p.command("failover", p.west, "--link", "link-a")["lossless"], "inconclusive: the failover was not lossless"
        )
        first.move(p.west)
        need(not is_fenced or first.add("a") != 0, "the fenced instance is back")
        return "no fenced instance came back"
