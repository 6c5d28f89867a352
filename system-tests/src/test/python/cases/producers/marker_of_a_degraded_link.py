"""A degraded writer loses power, and with it all that its replicas had not synced since a version 1 commit's record.
Its producer had begun the next transaction there, and aborts it. That must not take the commit's part in."""

import os
from pathlib import Path

from coordinators import ONE_LOG, instance
from lib import comes_true, main, need, pair, read
from markers import CHECKPOINTS_SOON, await_checkpoint, batches, synced_offset
from nodes import nodes
from synchronous import await_zero_loss


def lose_power(folder):
    synced = synced_offset(folder, "paid")
    segment = next(folder.glob("paid-0/*.log"))
    # Each batch has one offset.
    os.truncate(segment, sum(map(len, list(batches(segment))[: max(1, synced)])))
    (folder / "twinlog-boot").write_text("before the loss of power")
    return synced


def check():
    with pair("--combined", *ONE_LOG, *CHECKPOINTS_SOON, brokers=2) as p:
        p.topics(paid=1, whole=1)
        folders = [Path(node["log_dir"]) for node in nodes(p, "east")]
        producer = instance(p, "payer")
        producer.init_transactions(60)
        await_zero_loss(p)
        p.lag()
        producer.begin_transaction()
        for topic in ("paid", "whole"):
            producer.produce(topic, "committed")
        producer.commit_transaction(60)
        # Now, since the next write would sync it too.
        is_synced = comes_true(lambda: all(synced_offset(folder, "paid") > 1 for folder in folders))
        need(is_synced, "a replica does not sync the marker")
        producer.begin_transaction()
        producer.produce("paid", "aborted")
        need(producer.flush(60) == 0, "inconclusive: the next transaction cannot write")
        for folder in folders:
            await_checkpoint(folder)

        p.act("kill", "east")
        synced = [lose_power(folder) for folder in folders]
        p.act("heal", "east")
        p.act("start", "east")
        producer.abort_transaction(90)
        shown = [read(p.east, topic) for topic in ("paid", "whole")]
        need(shown == [["committed"]] * 2, f"the commit is torn: {shown}")
        need(min(synced) > 1, f"a replica had not synced the marker: {synced}")
        return "the commit is whole"


main(check)
