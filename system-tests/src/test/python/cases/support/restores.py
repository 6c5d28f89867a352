"""For cases in which the writer is restored, or loses the ends of its logs."""

import os
import shutil
import struct
import time
from pathlib import Path

from lib import admin, attempt, comes_true, named, need, pair, read, until, write
from nodes import checked, nodes
from wire import Wire, text

ONE_EACH = ("--set", "offsets.topic.num.partitions=1", "--set", "transaction.state.log.num.partitions=1")


def tear_shadows(p):
    """A loss of power may spare one, and a standby that had yet to hear of the handover then rightly settles from it."""
    for segment in Path(nodes(p, "west")[0]["log_dir"]).glob("__twinlog.main.*/*.log"):
        os.truncate(segment, max(0, segment.stat().st_size - 1))


def disks(p, cluster):
    both = p.layout["clusters"][cluster]
    return {Path(node["log_dir"]) for node in both["brokers"] + both["controllers"]}


def take_snapshot(p, cluster):
    for disk in disks(p, cluster):
        shutil.copytree(disk, f"{disk}.snapshot", ignore=shutil.ignore_patterns("meta.properties"))


def roll_back(p, cluster):
    """A broker tells a copy by the change time of meta.properties, which a volume's snapshot keeps."""
    for disk in disks(p, cluster):
        for entry in disk.iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)
            elif entry.name != "meta.properties":
                entry.unlink()
        shutil.copytree(f"{disk}.snapshot", disk, dirs_exist_ok=True)


def await_problem(cluster, code, *logs):
    """Until `check` names these logs under that code."""

    def names_them():
        texts = [problem for problem in checked(cluster)[1].split(" | ") if problem.startswith(f"{code}:")]
        return any(all(log in text for log in logs) for text in texts)

    if not comes_true(names_them, 90):
        need(False, f"inconclusive: not within 90 s: {code} for {logs}; check says {checked(cluster)[1]}")


def shown(servers, group, topic):
    """Whichever of the topic's end and the group's offset a cluster of one broker gives, once the topic has a leader."""
    client, wire, found = admin(servers), Wire(servers), {}
    until(lambda: client.list_topics(timeout=30).topics[topic].partitions[0].leader >= 0, "a leader")
    partition = struct.pack(">i", 1) + text(topic) + struct.pack(">ii", 1, 0)
    if wire.error(2, 1, struct.pack(">i", -1) + partition + struct.pack(">q", -1), 14 + len(topic)) == 0:
        found["end"] = struct.unpack_from(">q", wire.answer, -8)[0]
    # From version 8, OffsetFetch takes a list of groups.
    names = b"".join(bytes([2, len(name) + 1]) + name.encode() for name in (group, topic))
    if wire.error(9, 8, b"\0" + names + b"\x02" + bytes(8), -4) == 0:
        found["offset"] = struct.unpack_from(">q", wire.answer, 10 + len(names))[0]
    if wire.error(9, 5, text(group) + partition, -2) == 0:
        found["offset"] = struct.unpack_from(">q", wire.answer, 18 + len(topic))[0]
    return found


def accept_loss(p, *logs):
    """The operator's word for the writer's logs, once the standby has found these short."""
    await_problem(p.east, "writer-short", *logs)
    p.command("link accept-restore", p.east)


def restore_without_controller(cluster):
    """Backs the writer up, writes on and restores it, all while one cluster's controller is away."""
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.settle()
        controller = f"{cluster}/{p.layout['clusters'][cluster]['controllers'][0]['id']}"
        # A backup would wake a frozen node of its cluster.
        p.act("pause" if cluster == "west" else "kill", controller)
        time.sleep(2)
        p.act("backup", "east")
        time.sleep(3)
        write(p.east, "t", named("later", 0, 100), **{"enable.idempotence": False})
        until(lambda: len(read(p.west, "t")) == 110, "the standby has the records")
        p.act("restore", "east")
        if cluster == "west":
            p.act("resume", controller)
        p.act("start", "east")
        until(
            lambda: "copies-differ" in checked(p.west)[1] or len(read(p.west, "t")) < 110, "the logs are compared", 90
        )
        left = len(read(p.west, "t"))
        saved = len(attempt("quarantine", "export", "--bootstrap-server", p.west).stdout.splitlines())
        need(left == 110, f"the standby has {left} of 110 acknowledged records, and {saved} are in quarantine")
        return "the restore is noticed, and the standby keeps its copy"
