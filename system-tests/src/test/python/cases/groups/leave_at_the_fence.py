"""In each of many librdkafka groups of two, one member stops cleanly just before a switchover fences the writer. The other
must go on reading, and not wait for a session to run out. One more group is sure to be in its rebalance then, and its member
must take over the other's partition too."""

import subprocess
import threading
import time

from confluent_kafka import ConsumerGroupState

from lib import TWINLOG, admin, main, need, pair, patiently, until, write
from polling import Polling

GROUPS = 24
# Well below the session's 45 s.
PATIENCE = 30
# At most so many have a heartbeat in the last half second before the fence.
CAUGHT = GROUPS // 6


def state(client, group):
    return patiently(lambda: client.describe_consumer_groups([group])[group].result(30)).state


def check():
    with pair("--combined", rtt_ms=600) as p:
        p.topics(t=2)
        groups = []
        for i in range(GROUPS + 1):
            settings = {"auto.offset.reset": "earliest"}
            groups.append([Polling(p.clients, f"g{i}", lambda c: c.subscribe(["t"]), **settings) for _ in range(2)])
            # This spreads their heartbeats.
            time.sleep(3 / GROUPS)
        until(lambda: all(len(each.consumer.assignment()) == 1 for group in groups for each in group), "a share", 120)
        slow, gone = groups.pop()
        slow.hold()
        gone.hold()
        gone.consumer.close()
        east = admin(p.east)
        until(lambda: state(east, f"g{GROUPS}") == ConsumerGroupState.PREPARING_REBALANCING, "the rebalance")
        p.settle()
        for _, leaving in groups:
            leaving.busy = True
        for _, leaving in groups:
            leaving.hold()
        order = [TWINLOG, "switchover", "--bootstrap-server", p.west, "--await-yes"]
        flip = subprocess.Popen(
            order, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        need(any("Ready" in line for line in flip.stdout), "inconclusive: the switchover is not ready")
        for _, leaving in groups:
            threading.Thread(target=leaving.consumer.close, daemon=True).start()
        time.sleep(0.1)
        flip.communicate("yes\n", 90)
        need(flip.returncode == 0, "inconclusive: the switchover failed")
        slow.busy = False
        for partition in (0, 1):
            write(p.west, "t", ["after"], partition)
        end = time.monotonic() + PATIENCE
        while (stalled := sum(not staying.seen for staying, _ in groups)) and time.monotonic() < end:
            time.sleep(0.3)
        while len(slow.seen) < 2 and time.monotonic() < end:
            time.sleep(0.3)
        need(len(slow.seen) >= 2, f"the member that was in a rebalance read {len(slow.seen)} of 2 partitions")
        need(stalled <= CAUGHT, f"members heard of a rebalance behind the fence: {stalled} read nothing")
        need(not stalled, f"the fence caught {stalled} members in a rebalance, and they read nothing")
        return "every member that stayed read on"


main(check)
