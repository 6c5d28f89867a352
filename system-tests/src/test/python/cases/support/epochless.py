"""After a lossy failover of a degraded link, members of aiokafka and kafka-python resume from their committed offsets:
they get the new records in order, and nothing from below their commit. CONTROL=1 loses no record."""

import os
import signal
import subprocess
import threading
import time

from confluent_kafka import Producer

from lib import CONTROL, PROGRAMS, QUIET, Java, named, need, pair, until, write
from polling import finish, stored
from synchronous import await_zero_loss, high_watermark

PYTHON = os.path.abspath(f"{PROGRAMS}/../../../../../../.tools/python-clients/bin/python")
MEMBERS = f"{PROGRAMS}/python_members.py"
GROUPS = [
    f"{lib}-{reset}-{i}" for lib in ("aiokafka", "kafka_python") for reset in ("earliest", "latest") for i in range(4)
]
NEW = named("new", 0, 1500)


def start_members(p, client_id):
    seen = {group: [] for group in GROUPS}
    log = open(f"{p.folder}/members.log", "w")
    process = subprocess.Popen(
        [PYTHON, "-B", MEMBERS, p.clients, client_id, *GROUPS], stdout=subprocess.PIPE, stderr=log, text=True
    )
    Java.started.append(process)
    lines = map(str.split, process.stdout)
    threading.Thread(target=lambda: [seen[group].append(value) for group, value in lines], daemon=True).start()
    return seen


def trickle(producer):
    for value in NEW:
        producer.produce("t", value)
        time.sleep(0.02)
    producer.flush(60)


def resume_after_a_loss(client_id, late_s=0):
    """`client_id` has {} for the member's group. With `late_s`, the members are frozen until so long after the failover."""
    with pair("--mode", "sync", "--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("old", 0, 100))
        seen = start_members(p, client_id)
        finish(p.east, "t", seen.values())
        end = high_watermark(p.east, "t")
        until(lambda: all(stored(p.east, group, "t") == end for group in GROUPS), "the commits")
        await_zero_loss(p)
        p.lag()
        if not CONTROL:
            write(p.east, "t", named("lost", 0, 50))
            until(lambda: all("lost49" in values for values in seen.values()), "the lost records are read")
        producer = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **QUIET})
        members = Java.started[-1]
        if late_s:
            members.send_signal(signal.SIGSTOP)
        p.act("kill", "east")
        for values in seen.values():
            values.clear()
        threading.Thread(target=trickle, args=(producer,), daemon=True).start()
        p.command("failover", p.west, "--accept-loss")
        time.sleep(late_s)
        members.send_signal(signal.SIGCONT)
        until(lambda: all(NEW[-1] in values for values in seen.values()), "the new records are read", 120)
        wrong = [
            f"{group} began at {values[0]}, got {len(values)} and skipped {len(set(NEW) - set(values))}"
            for group, values in seen.items()
            if list(dict.fromkeys(values)) != NEW
        ]
        need(not wrong, f"{len(wrong)} of {len(GROUPS)} members did not resume at new0: {wrong}")
        return "each member resumed from its commit"
