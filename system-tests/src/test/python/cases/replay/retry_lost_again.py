"""The writer loses the end of a log, the operator accepts that, and the standby quarantines it. The application sends those
records again, and a failover in the same generation loses them once more. Replaying both quarantines must write each payment
once.
"""

import time

from books import come_back, create, fail_over, replay, send, stop_mirroring, twice, values
from files import lose_tail
from lib import main, named, need, pair, until
from logs import exported, extent, state
from restores import accept_loss

PAYMENTS = named("p", 0, 40)


def check():
    with pair() as p:
        create(p, "pay")
        now = int(time.time() * 1000) | 1
        records = [{"value": value, "timestamp": now} for value in PAYMENTS]
        send(p.east, "pay", records, **{"batch.num.messages": 1})
        until(lambda: extent(p.west, "pay")[1] == len(records), "the standby has the records")
        p.act("kill", "east/101")
        lose_tail(p.layout["clusters"]["east"]["brokers"][0]["log_dir"] + "/pay-0", 0.5)
        p.act("start", "east/101")
        until(lambda: state(p.east, "pay").leader > 0, "a leader")
        accept_loss(p, "pay-0")
        kept = extent(p.east, "pay")[1]
        need(kept < len(records), "inconclusive: the writer lost nothing")
        until(lambda: extent(p.west, "pay")[1] == kept, "the standby has followed")
        p.settle()
        stop_mirroring(p, "east")
        send(p.east, "pay", records[kept:])
        fail_over(p, "east")
        come_back(p, "east")
        for cluster in (p.east, p.west):
            need(exported(cluster) == PAYMENTS[kept:], "inconclusive: a quarantine lacks the records")

        answers = [replay(p, holder, "west", "--topic", "pay") for holder in ("west", "east")]
        log = values(p.west, "pay")
        need(not twice(log), f"{len(twice(log))} payments are there twice, after {answers}")
        need(log == PAYMENTS and not any(code for code, _ in answers), f"{len(log)} payments, after {answers}")
        return "each payment is there once"


main(check, mode="async")
