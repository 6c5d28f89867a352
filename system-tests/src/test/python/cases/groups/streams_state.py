"""The local stores of Kafka Streams must not keep what a failover lost. Four applications meet one: a ledger with
transactional stores, one that returns with its disk from before, one with a global table, and an at-least-once join."""

import time

from confluent_kafka import Producer

from ledgers import STREAMS, await_balances, balances, ledger, ledgers, pay, settled_balances, stop, truth
from lib import JARS, QUIET, Java, main, missing, named, need, read, until
from polling import stored

START = int(time.time() * 1000) - 3_600_000


def send(p, topic, names, second=0):
    producer = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **QUIET})
    for name in names:
        producer.produce(topic, key=name, value=name, timestamp=START + 1000 * second)
    need(producer.flush(60) == 0, f"inconclusive: {topic} was not written")


def check():
    with ledgers("--combined") as p:
        p.topics(pay=1, stores=1, disk=1, table=1, rates=1, orders=1, payments=1, outcomes=1)
        send(p, "rates", ["EUR"])
        ledger(p, "stores", 1, "enable.transactional.statestores=true")
        disk = ledger(p, "disk", 1)
        table = ledger(p, "table", 1, "global=rates")
        state = f"{p.folder}/state-unpaid"
        join = Java(p, "unpaid", "Unpaid", p.clients, state, jars=f"{JARS}:{STREAMS}")
        orders = named("order", 0, 50)
        send(p, "orders", orders)
        pay(p, 10)
        for name in ("stores", "disk", "table"):
            await_balances(p.east, name)
        until(lambda: stored(p.west, "unpaid", "orders") == 50, "the join's commit on the standby", 120)
        p.settle()

        p.lag()
        send(p, "rates", ["USD"])
        send(p, "orders", ["lost"], 30)
        pay(p, 5, "a")
        for name in ("stores", "disk", "table"):
            await_balances(p.east, name)
        until(lambda: len(read(p.east, "outcomes")) == 50, "east has the outcomes", 120)
        stop(disk)
        p.fail_over()

        disk = ledger(p, "disk", 2)
        for _ in range(3):
            pay(p, 1, "bcd")
            await_balances(p.west, "disk")
        stop(disk)
        ledger(p, "disk", 1)
        pay(p, 1)
        wrong = [name for name in ("stores", "disk") if settled_balances(p.west, name, 120) != truth(p.west)]
        until(lambda: "ERROR" in table.lines or balances(p.west, "table") == truth(p.west), "it goes on or stops", 120)
        wrong += ["table"] * ("ERROR" in table.lines)
        until(lambda: join.lines.count("RUNNING") > 1, "the join is back", 120)
        for step in range(1, 100):
            send(p, "orders", [f"new{step}"], 60 * step)
            if "new1 unpaid" in read(p.west, "outcomes"):
                break
        wrong += ["join"] * bool(missing([f"{name} unpaid" for name in orders], read(p.west, "outcomes")))
        need(not wrong, f"these kept what the failover lost, or stopped: {wrong}")
        return "each is right"


main(check, known="these kept what the failover lost", mode="async")
