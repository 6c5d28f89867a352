"""A lossless failover aborts a sink's open transaction, in a plain topic and a compacted one. The new writer alone must be able
to replay it, whole and once, also after its ID has started again. The old writer's later replay must then write nothing.
A switchover that aborts a transaction must leave it to be replayed too.
A lossy failover must leave the part that crossed for an export, which says that it may not be whole, and for no replay."""

from contextlib import suppress

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from books import answer, await_replay_markers, come_back, lost
from coordinators import instance
from lib import QUIET, Short, admin, attempt, comes_true, create_topic, main, need, pair, read, until
from settling import Payer
from synchronous import await_zero_loss

TOPICS = ("payments", "balances")


def replay(p, holder, *more, writer="west"):
    return answer(
        *("quarantine", "replay", "--bootstrap-server", holder, "--writer", getattr(p, writer)),
        *("--transactional-id", "sink", "--transactions", "open", *more),
    )


def is_saved(p):
    exported = attempt("quarantine", "export", "--bootstrap-server", p.west).stdout
    return exported.count('"sink"') == len(TOPICS)


def after_a_lossy_failover(p):
    await_zero_loss(p)
    sink = Payer(p.east, "sink", 1, "payments")
    sink.begin()
    p.lag()
    sink.begin(1)
    p.act("kill", "east")
    generation = ("--generation", p.command("failover", p.west, "--accept-loss")["generation"])

    def export():
        return attempt("quarantine", "export", "--bootstrap-server", p.west, "--partial", *generation)

    need(comes_true(lambda: export().stdout.count('"sink"') == 1, 20), "a lossy failover keeps no aborted part")
    need("not known to be whole" in export().stderr, "the part passes for whole")
    replay(p, p.west, *generation)
    need(read(p.west, "payments") == ["checkpointed", "r0"], "half of a transaction was replayed")
    need(not p.command("quarantine purge", p.west, *generation)["ranges"], "a purge took a part that no list shows")
    purged = p.command("quarantine purge", p.west, "--partial", *generation)
    need(len(purged["ranges"]) == 1, "the part cannot be purged")


def check():
    with pair("--combined", "--mode", "sync") as p:
        create_topic(admin(p.east), NewTopic("balances", 1, p.brokers, config={"cleanup.policy": "compact"}))
        p.topics(payments=1)
        await_zero_loss(p)
        sinks = [instance(p, name) for name in ("sink", "other")]
        for sink, value in zip(sinks, ("checkpointed", "given up")):
            sink.init_transactions(60)
            sink.begin_transaction()
            for topic in TOPICS:
                sink.produce(topic, value, key=value, partition=0)
            need(sink.flush(60) == 0, "inconclusive: the sink cannot write")
        p.settle()
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        Producer({"bootstrap.servers": p.west, "transactional.id": "sink", **QUIET}).init_transactions(60)

        until(lambda: is_saved(p), "the new writer has the aborted records in its quarantine")
        need(replay(p, p.west, "--topic", "payments")[0] != 0, "half of the transaction was replayed")
        until(lambda: replay(p, p.west)[0] == 0, "a replay from the new writer")
        await_replay_markers(p.west)
        need(all(read(p.west, topic) == ["checkpointed"] for topic in TOPICS), "the replay is not whole")

        come_back(p, "east")
        for holder in (p.east, p.west):
            code, done = replay(p, holder)
            need(code == 0, f"a second replay failed: {done}")
        logs = [read(p.west, topic) for topic in TOPICS]
        need(logs == [["checkpointed"]] * 2, f"after the rejoin the logs have {logs}")
        need(lost(p, "west")[1]["records"] == 0, "records count as lost")
        await_zero_loss(p)
        sink = Payer(p.west, "sink", 1, "payments")
        sink.begin()
        p.command("switchover", p.east, "--abort-open-transactions")
        with suppress(Short):
            until(lambda: replay(p, p.east, writer="east")[0] == 0 and "r0" in read(p.east, "payments"), "a replay")
        need(read(p.east, "payments") == ["checkpointed", "r0"], "what the switchover aborted is not back once")
        after_a_lossy_failover(p)
        return "the transaction is there once"


main(check)
