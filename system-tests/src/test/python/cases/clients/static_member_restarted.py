"""Static members of the consumer protocol are closed and started again, one after another, while the link switches over.
Each successor must get its partition. CONTROL=1 leaves the switchover out."""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer

from lib import CONTROL, QUIET, main, need, pair
from synchronous import await_zero_loss

MEMBERS = 30
SETTINGS = {"group.protocol": "consumer", "group.instance.id": "only", **QUIET}


def join(p, index):
    """The member, and its error if it gets no partition."""
    member = Consumer({"bootstrap.servers": p.clients, "group.id": f"g{index}", **SETTINGS})
    member.subscribe(["t"])
    end = time.monotonic() + 60
    while not member.assignment():
        need(time.monotonic() < end, "inconclusive: a member got neither a partition nor an error")
        if (message := member.poll(0.2)) is not None and message.error():
            return member, message.error().str()
    return member, None


def restart(p, index, member):
    time.sleep(index * 0.3)
    member.close()
    return join(p, index)


def check():
    with pair("--mode", "sync", "--combined") as p, ThreadPoolExecutor(MEMBERS) as threads:
        p.topics(t=1)
        first = list(threads.map(lambda index: join(p, index), range(MEMBERS)))
        need(not any(error for _, error in first), "inconclusive: the first instances did not start")
        await_zero_loss(p)
        restarts = [threads.submit(restart, p, index, member) for index, (member, _) in enumerate(first)]
        if not CONTROL:
            p.command("switchover", p.west)
        errors = [error for _, error in (each.result() for each in restarts) if error]
        need(not errors, f"{len(errors)} of {MEMBERS} successors died: {errors[:1]}")
        return "each successor got its partition"


main(check)
