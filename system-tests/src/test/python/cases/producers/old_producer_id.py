"""An instance is fenced by one with another producer ID. After the next failover the writer must tell it from the live one,
whose latest producer ID was lost and so is just as unknown. By then compaction has taken every record of the old one."""

import glob
import struct

from books import settle
from files import batches
from lib import main, need, pair, until
from logs import configure
from nodes import nodes, restart
from settling import Payer

# Both have one hash, and so one coordinator.
APP, NEIGHBOUR = "Aa", "BB"
EAGER = {"log.roll.ms": "500", "log.cleaner.min.cleanable.ratio": "0.01", "log.cleaner.backoff.ms": "500"}


def compact_away(p, producer_id, writer, log):
    """From a log of west's. Only later records end a segment."""
    folders = glob.glob(f"{nodes(p, 'west')[0]['dir']}/**/{log}-*", recursive=True)

    def is_there():
        values = (value for folder in folders for *_, records in batches(folder) for _, _, value in records)
        return any(value and value[2:10] == struct.pack(">q", producer_id) for value in values)

    need(any(next(batches(folder), None) for folder in folders), f"inconclusive: {log} is empty")
    until(lambda: Payer(writer, NEIGHBOUR, 2, "pay").pay() and not is_there(), f"compaction of {log}", 120)


def check():
    with pair("--combined") as p:
        p.topics(pay=1)
        configure(p.west, str(nodes(p, "west")[0]["id"]), EAGER, "broker")
        zombie = Payer(p.east, APP, 2, "pay")
        zombie.begin()
        settle(p, "west")
        p.command("switchover", p.west, "--abort-open-transactions")
        live = Payer(p.west, APP, 2, "pay")
        need(live.producer_id != zombie.producer_id, "inconclusive: both have one producer ID")
        live.begin()
        compact_away(p, zombie.producer_id, p.west, "__transaction_state")
        settle(p, "east")
        p.command("switchover", p.east, "--abort-open-transactions")
        need(zombie.is_fenced(p.east), "inconclusive: it is not fenced before the failover")
        compact_away(p, zombie.producer_id, p.east, "__twinlog.*.transactions")
        restart(p, "west")
        settle(p, "west")
        p.lag()
        before = live.producer_id
        need(live.abort(p.east) == 0 and live.producer_id != before, "inconclusive: the live one has no new ID")
        p.fail_over()
        need(zombie.is_fenced(p.west), "the fenced instance can go on")
        need(live.abort(p.west) == 0, "the live instance is fenced")
        live.pay()
        return "only the live instance goes on"


main(check, mode="async")
