"""A degraded writer loses power amid transactions of both versions. Its coordinators' logs and some partitions lose all that
was not synced, and other partitions keep their records. Each transaction must end whole, and as its producer was told, and no
producer may get an epoch that was issued before.
ASYNC=1 is the expected failure on an asynchronous link, which syncs nothing."""

import os
from pathlib import Path

from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG
from lib import Pair, admin, comes_true, create_topic, expect, main, need, pair, read, until
from logs import configure
from markers import (
    BELOW_A_MARKER,
    CHECKPOINTS_SOON,
    Unmarked,
    await_checkpoint,
    batches,
    reboot,
    segment,
    synced_offset,
)
from nodes import Log, nodes
from pipelines import stable_offset
from settling import Payer
from synchronous import await_zero_loss

STATE, OFFSETS = "__transaction_state", "__consumer_offsets"
ASYNC = bool(os.environ.get("ASYNC"))


def offset_of(batch):
    return int.from_bytes(batch[:8], "big")


def lose_unsynced(p, folder, topic, kept_bytes):
    file, synced = segment(p, "east", topic), synced_offset(folder, topic)
    os.truncate(file, max(kept_bytes, sum(len(batch) for batch in batches(file) if offset_of(batch) < synced)))


def abort_without_a_marker(p, aborted):
    """Kafka gives up a marker that is too large, until its coordinator loads again."""
    aborted.begin("east", crosses=False)
    configure(p.east, aborted.name, {"max.message.bytes": str(BELOW_A_MARKER)})
    # The broker applies settings in order, before it shows a later topic.
    create_topic(admin(p.east), NewTopic("after-the-limit", 1, 1))
    log = Log(p, "east")
    need(aborted.payer.finish(False) == 0, "inconclusive: it cannot abort")
    log.wait_for("while sending txn marker")
    configure(p.east, aborted.name, {"max.message.bytes": "1000000"})


def check():
    with pair("--combined", *ONE_LOG, *CHECKPOINTS_SOON) as p:
        p.topics(other=1, plain=1)
        folder = Path(nodes(p, "east")[0]["log_dir"])
        paid = Unmarked(p, "paid", 2, begins=False)
        aborted, short, unlisted = (Unmarked(p, name, 1, begins=False) for name in ("aborted", "short", "unlisted"))
        Payer(p.east, "restarted", 2, "plain")
        (Pair.settle if ASYNC else await_zero_loss)(p)
        p.lag()
        Payer(p.east, "degrader", 1, "other").pay().start()
        crossed = {topic: os.path.getsize(segment(p, "east", topic)) for topic in (STATE, OFFSETS)}

        # No client is told of this decision before its marker is written.
        Payer(p.east, "fenced", 1, "plain").begin()
        decision = offset_of(list(batches(segment(p, "east", STATE)))[-1]) + 1
        Payer(p.east, "fenced", 1, "plain")
        await_checkpoint(folder)
        expect(synced_offset(folder, STATE) > decision, "a marker was written before its decision was synced")

        abort_without_a_marker(p, aborted)
        paid.begin("east", crosses=False)
        paid.commit()
        until(lambda: read(p.east, paid.whole) == ["r0"], "the commit's marker")
        short.begin("east", crosses=False)
        short.payer.add_offset("other", 1)
        unlisted.begin("east", crosses=False)
        # The start that follows syncs the same log.
        added = offset_of(list(batches(segment(p, "east", STATE)))[-1])
        await_checkpoint(folder)
        expect(synced_offset(folder, STATE) > added, "an adding was answered before it was synced")
        issued = Payer(p.east, "restarted", 2, "plain")
        await_checkpoint(folder)

        p.act("kill", "east")
        for topic, size in {**crossed, "paid": paid.size, "short": 0}.items():
            lose_unsynced(p, folder, topic, size)
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")

        for each in (short, unlisted):
            each.commit()
        for each in (paid, short, unlisted):
            expect(comes_true(lambda each=each: not each.tears(p.east)), "".join(each.tears(p.east)))
        expect(stable_offset(p.east, "short", "other") == 1, "a commit has lost its offset")
        aborted.go_on("aborted")
        need(aborted.payer.finish(True) == 0, "inconclusive: it cannot commit")
        until(lambda: "r1" in read(p.east, "aborted"), "the commit after the abort")
        expect(read(p.east, "aborted") == ["r1"], "the next commit took the aborted record in")
        expect(issued.add("plain") == 0, "the coordinator has lost a start, and would issue its epoch twice")
        successor = Payer(p.east, "restarted", 2, "plain")
        expect(successor.producer_id != issued.producer_id or successor.epoch > issued.epoch, "an epoch came twice")
        return "each transaction ended whole"


main(check, known="is torn" if ASYNC else None, mode="async" if ASYNC else None)
