"""The writer's followers die, so its high watermark stands still, and a producer with acks=1 goes on writing.
The loss that `status` shows must cover those writes, and an automatic failover must hold back for them.

A tail that was never acknowledged must count for nothing.
"""

import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, main, need, pair, until, write

BOUND_S = 10


def check():
    with pair(brokers=3) as p:
        east, live = admin(p.east), p.east.split(",")[0]
        topic = NewTopic("t", 1, replica_assignment=[[101, 103]], config={"min.insync.replicas": "2"})
        east.create_topics([topic])["t"].result(30)
        p.command("link alter", p.east, "--auto-failover", "on", "--max-loss", f"{BOUND_S}s")
        write(live, "t", ["replicated"])
        p.settle()

        def loss_ms():
            return p.command("status", p.west)["loss_ms"]

        p.act("kill", "east/103")
        unanswered = Producer({"bootstrap.servers": live, "acks": "all", "retries": 0, **QUIET})
        unanswered.produce("t", b"unanswered", partition=0)
        unanswered.flush(40)
        until(lambda: loss_ms() in range(3000), "the loss is small with a tail that was never acknowledged")

        write(live, "t", ["acknowledged"], **{"enable.idempotence": False, "acks": 1})
        time.sleep(BOUND_S + 2)
        shown = loss_ms()
        need(
            shown is None or shown >= BOUND_S * 1000,
            f"an acknowledged write of {BOUND_S + 2} s ago has not crossed; loss_ms is {shown}",
        )
        p.act("kill", "east")

        def decided():
            status = p.command("status", p.west)
            need(status["role"] != "writer", "the standby failed over by itself, beyond --max-loss")
            return any(problem["code"] == "failover-withheld" for problem in status["problems"])

        until(decided, "the failover is withheld")
        return "the loss was counted, and the standby held back"


main(check, mode="async")
