"""A coordinator misses a failover, since its shadow is offline. The old writer rejoins, and the link fails back as soon as it
can. A commit that both failovers kept must not be called abortable. Run it with src/test/python/cases/run."""

from pathlib import Path

from coordinators import ONE_LOG
from lib import comes_true, main, need, pair, read, say, until
from markers import gather, place
from nodes import begin, nodes
from settling import Payer
from synchronous import await_zero_loss


def check():
    with pair("--combined", *ONE_LOG, brokers=3) as p:
        west = p.west.split(",")[0]
        p.topics(pay=1)
        gather(p.east, "pay")
        await_zero_loss(p)
        payer = Payer(p.east, "payer", 2, "pay").pay()
        until(lambda: read(west, "pay"), "a point that covers the commit")
        [shadow] = Path(nodes(p, "west")[2]["log_dir"]).glob("__twinlog.*.transactions-0")
        place(west, shadow.name.removesuffix("-0"), 203)
        p.act("kill", "east")
        p.act("stop", "west/203")
        p.command("failover", west, "--accept-loss")
        p.act("start", "east")
        rejoin = begin("rejoin", "--bootstrap-server", p.east)

        def is_promotable():
            return p.command("status", p.east)["promotable"]

        if not comes_true(is_promotable, 40):
            say("the rejoin waits for the shadow")
            p.act("start", "west/203")
            until(is_promotable, "the end of the rejoin", 120)
        rejoin.kill()
        p.act("kill", "west")
        p.command("failover", p.east, "--accept-loss")
        gather(p.east, "pay")
        need(read(p.east, "pay") == ["r0"], "the commit is gone")
        answer = payer.repeat(p.east)
        need(answer == "confirmed", f"a visible commit is {answer}")
        return "its repeat is confirmed"


main(check)
