"""The standby falls silent, and the writer's brokers are restarted in order. Connect's tasks should only pause. It is
expected to fail. CONTROL=1 gives the workers the manual's settings for Connect."""

import time

from lib import CONTROL, comes_true, main, need, pair, read
from nodes import nodes
from synchronous import await_zero_loss
from workers import ADVISED, release, start_clusters

CLUSTERS = 4
SILENCE = {"request.timeout.ms": 5000, "socket.connection.setup.timeout.ms": 3000}


def check():
    with pair("--combined", brokers=3, rtt_ms=20) as p:
        workers = start_clusters(p, CLUSTERS, {**SILENCE, **ADVISED} if CONTROL else {})
        await_zero_loss(p)
        p.act("pause", "west")
        time.sleep(15)
        for node in nodes(p, "east"):
            p.act("stop", f"east/{node['id']}")
            p.act("start", f"east/{node['id']}")
            time.sleep(8)
        release(p, 20)

        def stopped():
            return [name for name in workers if "19" not in read(p.east, name)]

        need(comes_true(lambda: not stopped()), "a minute after the restart, some tasks write nothing")
        return "every task goes on"


main(check, known=None if CONTROL else "write nothing", race=True)
