"""The applications of Kafka Streams whose stores a lossy failover leaves wrong get input behind a cut line, and the writer
dies. On a synchronous link each must come through right. CONTROL=1 leaves the link asynchronous, and fails."""

import time

from confluent_kafka import Producer

from ledgers import await_balances, balances, ledger, ledgers, pay, settled_balances, truth
from lib import CONTROL, QUIET, main, need, until
from synchronous import is_stored, make_synchronous


def check():
    with ledgers("--combined") as p:
        p.topics(pay=1, stores=1, table=1, rates=1)
        if not CONTROL:
            make_synchronous(p, "never")
        producer = Producer({"bootstrap.servers": p.east, **QUIET})
        producer.produce("rates", key="EUR", value="EUR")
        need(producer.flush(60) == 0, "inconclusive: no rate was written")
        ledger(p, "stores", 1, "enable.transactional.statestores=true")
        table = ledger(p, "table", 1, "global=rates")
        pay(p, 10)
        for name in ("stores", "table"):
            await_balances(p.east, name)
        p.settle()

        p.lag()
        producer.produce("rates", key="USD", value="USD")
        for account in ("a", "a", "behind"):
            producer.produce("pay", key=account, value=account)
        until(lambda: is_stored(p, "rates", b"USD") and is_stored(p, "pay", b"behind"), "writes in the logs")
        # Not a condition, since they should never be read.
        time.sleep(4)
        report, _ = p.fail_over()
        producer.purge()
        need(CONTROL or report["lossless"], f"inconclusive: {report['doubt']}")

        pay(p, 5)
        wrong = ["stores"] * (settled_balances(p.west, "stores", 120) != truth(p.west))
        until(lambda: "ERROR" in table.lines or balances(p.west, "table") == truth(p.west), "it goes on or stops", 120)
        wrong += ["table"] * ("ERROR" in table.lines)
        need(not wrong, f"these kept what the failover lost, or stopped: {wrong}")
        return "each is right"


main(check, mode="async" if CONTROL else None)
