"""A synchronous writer dies with a commit decided, and without its receipt. As its broker starts, the coordinator waits
for that receipt again, before the standby can connect. That must not degrade the link."""

import os
import signal
from pathlib import Path

from confluent_kafka import Producer

from lib import QUIET, main, need, pair, read, until
from nodes import nodes, pids
from synchronous import Attempt, await_zero_loss, make_synchronous


def decided_bytes(p):
    return sum(log.stat().st_size for log in Path(nodes(p, "east")[0]["log_dir"]).glob("__transaction_state-*/*.log"))


def check():
    with pair() as p:
        p.topics(pay=1)
        make_synchronous(p, "never")
        producer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 600_000, **QUIET}
        )
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce("pay", b"payment", partition=0)
        need(producer.flush(60) == 0, "inconclusive: the payment was not acknowledged")
        make_synchronous(p, "4s")

        p.lag()
        before = decided_bytes(p)
        Attempt(lambda: producer.commit_transaction(120))
        until(lambda: decided_bytes(p) > before, "the decision")
        for pid in pids(p, "east"):
            os.kill(pid, signal.SIGKILL)
        p.act("kill", "east")
        p.act("heal", "east")
        p.act("start", "east")

        until(lambda: read(p.east, "pay") == ["payment"], "the commit is finished")
        await_zero_loss(p)
        log = Path(nodes(p, "east")[0]["dir"], "node.log").read_text()
        since_holding = log[log.index("protection=HOLDING") :]
        degraded = [line for line in since_holding.splitlines() if "protection=DEGRADED" in line]
        need(not degraded, f"the start degraded the link: {degraded}")
        return "the link stayed synchronous"


main(check, mode="async")
