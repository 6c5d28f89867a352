"""A lossless failover finishes a commit whose markers had not crossed, and brings a share group. The new writer then loses all
that it has not synced of the commit's logs and of the share groups' state, and nothing of its other logs. The commit must
stay whole, with its offset, also if its producer aborts the next. So must an abort whose producer commits the next.
The share group must stay where it was."""

import os
from pathlib import Path

from coordinators import ONE_LOG
from files import synced
from lib import Java, main, need, pair, read, until, write
from logs import configure
from markers import BELOW_A_MARKER, batches, reboot, segment
from nodes import Log, nodes
from pipelines import stable_offset
from settling import Payer
from synchronous import await_zero_loss, high_watermark

OFFSETS = "__consumer_offsets"
SHARE_STATE = "__share_group_state"


def limit_batches(p, size):
    for topic in ("pay", OFFSETS):
        configure(p.east, topic, {"max.message.bytes": str(size)})


def lose_unsynced(p, topic):
    points = Path(nodes(p, "west")[0]["log_dir"], "recovery-point-offset-checkpoint").read_text().splitlines()
    synced = next((int(line.split()[2]) for line in points if line.startswith(f"{topic} 0 ")), 0)
    file = segment(p, "west", topic)
    os.truncate(file, sum(len(batch) for batch in batches(file) if int.from_bytes(batch[:8], "big") < synced))


def ask_queue(p, cluster, step):
    program = Java(p, "queue", "Queue", cluster, step)
    until(lambda: "done" in program.lines or program.process.poll(), "the share group's answer", 120)
    return program.lines


def check():
    with pair("--combined", *ONE_LOG, "--set", "share.coordinator.state.topic.num.partitions=1") as p:
        p.topics(pay=1, t=1)
        write(p.east, "t", ["done", "due"])
        need("done" in ask_queue(p, p.east, "1"), "inconclusive: no start offset")
        payer, aborted = (Payer(p.east, name, 1, "pay") for name in ("payer", "aborted"))
        for one in (payer, aborted):
            one.add_offset("t", 1)
        limit_batches(p, BELOW_A_MARKER)
        log = Log(p, "east")
        payer.pay()
        # Kafka gives such a marker up.
        log.wait_for("while sending txn marker")
        limit_batches(p, 1_000_000)
        await_zero_loss(p)
        standby = Log(p, "west")
        p.act("kill", "east")
        standby.wait_for("logs ahead of a failover")
        report, cuts = p.fail_over()
        need(report["lossless"] and cuts["pay", 0] == 1, f"inconclusive: {report['doubt']}, {cuts}")
        need(synced(nodes(p, "west")[0]["log_dir"], "t") == [2], "what was synced ahead is not noted as synced")
        payer.move(p.west)
        need(payer.add("pay") == 0 and read(p.west, "pay") == ["r0"], "the commit was not finished")
        need(aborted.abort(p.west) == 0, "inconclusive: it cannot abort")
        for one in (payer, aborted):
            one.add_offset("pay", 1)
        need("start 1" in ask_queue(p, p.west, "start"), "the start offset has not crossed")

        p.act("kill", "west")
        for topic in ("pay", OFFSETS, SHARE_STATE):
            lose_unsynced(p, topic)
        reboot(p, "west")
        p.act("start", "west")
        need(payer.abort(p.west) == 0, "inconclusive: it cannot abort")
        need(aborted.finish(True) == 0, "inconclusive: it cannot commit")
        until(lambda: high_watermark(p.west, "pay") > 1, "a marker")
        wrong = [] if read(p.west, "pay") == ["r0"] else ["the commit is undone"]
        for group, is_committed in (("payer", True), ("aborted", False)):
            offset = stable_offset(p.west, group, "t", 60)
            if offset is None or (offset == 1) != is_committed:
                wrong.append(f"the offset of {group} is {offset}")
        if "start 1" not in ask_queue(p, p.west, "start"):
            wrong.append("the share group has lost its start offset")
        need(not wrong, "; ".join(wrong))
        return "both stand"


main(check)
