"""A cluster writes two links of some topics. An ID that has written nothing starts again behind a cut line. Its first instance
should stay fenced after a lossless failover. It is expected to go on, since that start waits for neither link."""

from coordinators import ONE_LOG, instance, is_silent
from lib import main, need, pair, until
from linking import create_topics, link
from settling import Payer


def check():
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        create_topics(p, "a", "b")
        for name in ("a", "b"):
            link(p, name, "--topics", name, "--groups", name, "--mode", "sync", "--degrade-after", "never")
        until(lambda: p.command("status", p.west, "--link", "a")["protection"] == "zero-loss", "zero loss")
        first = Payer(p.east, "unused", 1, "a")
        # A linked write waits until all of that log has crossed.
        Payer(p.east, "other", 1, "a").pay()
        p.lag()
        is_fenced = not is_silent(lambda seconds: instance(p, first.name).init_transactions(5 * seconds))
        p.act("kill", "east")
        need(p.command("failover", p.west, "--link", "a")["lossless"], "inconclusive: the failover was not lossless")
        first.move(p.west)
        need(not is_fenced or first.add("a") != 0, "the fenced instance is back")
        return "no fenced instance came back"


main(check, known="the fenced instance is back")
