"""A classic static member has been restarted, and has been told its new member ID. The writer's region dies, with the
group's leader, before that leader has sent the assignment. After the lossless failover the member must go on.
CONTROL=1 lets the rebalance end first."""

import signal
import subprocess
import sys
import time

from lib import CONTROL, Java, admin, main, need, pair, patiently, until, write
from polling import Polling
from synchronous import await_zero_loss

NAME = "orders"
LEADER = """
import sys, confluent_kafka
member = confluent_kafka.Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[2], "log_level": 0})
member.subscribe([sys.argv[2]])
while True:
    member.poll(0.1)
"""


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(**{NAME: 4})
        east = admin(p.east)

        def await_group(state, size):
            def holds():
                group = patiently(lambda: east.describe_consumer_groups([NAME])[NAME].result(30))
                return (group.state.name, len(group.members)) == (state, size)

            until(holds, f"{size} members in {state}")

        def member(**settings):
            return Polling(
                p.clients, NAME, lambda c: c.subscribe([NAME]), **{"auto.offset.reset": "earliest"}, **settings
            )

        leader = subprocess.Popen([sys.executable, "-c", LEADER, p.clients, NAME])
        Java.started.append(leader)
        await_group("STABLE", 1)
        slow, static = member(), member(**{"group.instance.id": "one"})
        await_group("STABLE", 3)
        time.sleep(1)
        slow.hold()
        static.hold()
        static.consumer.close()
        member()
        await_group("PREPARING_REBALANCING", 4)
        static = member(**{"group.instance.id": "one"})
        await_zero_loss(p)
        time.sleep(5)
        if not CONTROL:
            leader.send_signal(signal.SIGSTOP)
        slow.busy = False
        await_group("STABLE" if CONTROL else "COMPLETING_REBALANCING", 4)
        leader.kill()
        report, _ = p.fail_over()
        need(report["lossless"], "inconclusive: the failover was lossy")
        end = time.monotonic() + 90
        while not static.seen:
            need(time.monotonic() < end, "the static member reads nothing after the failover")
            for partition in range(4):
                write(p.west, NAME, ["after"], partition)
            time.sleep(1)
        return "the static member went on"


main(check)
