"""A lossless failover aborts two finished transactions of a sink, and the manual's replay must put both back. One is in a compacted
topic, where the sink has since updated one of its keys. The other is large, and each write waits for the rejoined standby."""

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from books import await_replay_markers, come_back
from lib import QUIET, admin, attempt, create_topic, main, need, pair, read
from synchronous import await_zero_loss

PAYMENTS = 80_000


def finish(p, name, topic, records):
    """Flink leaves a transaction so until its checkpoint is complete, and never writes those records again."""
    sink = Producer(
        {"bootstrap.servers": p.clients, "transactional.id": name, "transaction.timeout.ms": 900_000, **QUIET}
    )
    sink.init_transactions(60)
    sink.begin_transaction()
    for key, value in records:
        sink.produce(topic, value, key=key, partition=0)
    need(sink.flush(120) == 0, "inconclusive: the sink cannot write")
    return sink


def balances(accounts, amount):
    return [(f"account{i}", f"account{i}={amount}") for i in accounts]


def replay(p, name):
    return attempt(
        *("quarantine", "replay", "--bootstrap-server", p.west, "--writer", p.west),
        *("--transactional-id", name, "--transactions", "committed,open"),
    )


def check():
    with pair("--combined", rtt_ms=100) as p:
        create_topic(admin(p.east), NewTopic("balances", 1, p.brokers, config={"cleanup.policy": "compact"}))
        p.topics(payments=1)
        checkpointed, later = balances(range(100), 20), balances([0], 30)
        finish(p, "upserts", "balances", checkpointed)
        finish(p, "large", "payments", [(None, f"{i:050}") for i in range(PAYMENTS)])
        await_zero_loss(p)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        finish(p, "next", "balances", later).commit_transaction(60)
        come_back(p, "east")
        await_zero_loss(p)

        faults = [
            f"a replay failed: {run.stderr}" for run in (replay(p, "upserts"), replay(p, "large")) if run.returncode
        ]
        await_replay_markers(p.west)
        table = {value.split("=")[0]: value for value in read(p.west, "balances")}
        if wrong := dict(checkpointed + later).items() - table.items():
            faults.append(f"{len(wrong)} keys lack their last value")
        if (back := len(read(p.west, "payments"))) != PAYMENTS:
            faults.append(f"{back} of {PAYMENTS} payments are back")
        need(not faults, "; ".join(faults))
        replay(p, "upserts")
        need(len(read(p.west, "balances")) == len(table), "a second replay wrote records")
        return "both transactions are back, and no older value is over a newer one"


main(check)
