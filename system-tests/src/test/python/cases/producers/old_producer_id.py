"""An instance is fenced by one with another producer ID. After the next failover the writer must tell it from the live one,
whose latest producer ID was lost and so is just as unknown."""

from books import settle
from lib import main, need, pair
from settling import Payer


def check():
    with pair("--combined") as p:
        p.topics(pay=1)
        zombie = Payer(p.east, "app", 2, "pay")
        zombie.begin()
        settle(p, "west")
        p.command("switchover", p.west, "--abort-open-transactions")
        live = Payer(p.west, "app", 2, "pay")
        need(live.producer_id != zombie.producer_id, "inconclusive: both have one producer ID")
        live.begin()
        settle(p, "east")
        p.command("switchover", p.east, "--abort-open-transactions")
        need(zombie.is_fenced(p.east), "inconclusive: it is not fenced before the failover")
        settle(p, "west")
        p.lag()
        before = live.producer_id
        need(live.abort(p.east) == 0 and live.producer_id != before, "inconclusive: the live one has no new ID")
        p.fail_over()
        need(zombie.is_fenced(p.west), "the fenced instance can go on")
        need(live.abort(p.west) == 0, "the live instance is fenced")
        live.pay()
        return "only the live instance goes on"


main(check)
