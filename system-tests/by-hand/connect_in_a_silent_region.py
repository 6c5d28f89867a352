"""The writer's region falls silent, and a lossless failover follows. Connect has the manual's general settings for a silent
region, and its exactly-once sources should go on by themselves. About half of them do not, so it is expected to fail.
CONTROL=1 adds the manual's settings for Connect."""

import time

from lib import CONTROL, comes_true, main, need, pair, read
from synchronous import await_zero_loss
from workers import ADVISED, release, start_clusters

CLUSTERS = 4


def settings():
    chosen = {"exactly.once.source.support": "enabled", **(ADVISED if CONTROL else {})}
    for prefix, trigger in (("", 2000), ("producer.", 2000), ("admin.", 2000), ("consumer.", 30000)):
        chosen[f"{prefix}request.timeout.ms"] = 5000
        chosen[f"{prefix}socket.connection.setup.timeout.ms"] = 3000
        chosen[f"{prefix}metadata.recovery.rebootstrap.trigger.ms"] = trigger
    return chosen


def check():
    with pair("--combined", brokers=3, rtt_ms=20) as p:
        workers = start_clusters(p, CLUSTERS, settings())
        await_zero_loss(p)
        p.act("pause", "east")
        time.sleep(2)
        need(p.command("failover", p.west)["lossless"], "inconclusive: not lossless")
        release(p, 20)

        def stopped():
            return [
                name for name, it in workers.items() if it.state(name) != "RUNNING" or "19" not in read(p.west, name)
            ]

        need(comes_true(lambda: not stopped(), 90), f"the tasks of {stopped()} have failed, or write nothing")
        return "every task goes on"


main(check, known=None if CONTROL else "have failed, or write nothing", race=True)
