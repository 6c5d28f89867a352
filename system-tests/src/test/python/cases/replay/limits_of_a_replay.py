"""Two things that the new writer's log cannot tell a replay: that a record like a lost one is another payment, and that a
producer has yet to retry. Each payment must be stored once all the same."""

import os

from books import answer, come_back, fail_over, precise_now, replay_args, send, settle, stop_mirroring, values
from lib import main, need, pair


def check():
    with pair("--combined") as p:
        p.topics(twins=1, slow=1)
        settle(p, "west")
        stop_mirroring(p, "east")
        payment = [{"value": "2.80", "timestamp": precise_now()}]
        for topic in ("twins", "slow"):
            send(p.east, topic, payment)
        fail_over(p, "east")
        send(p.west, "twins", payment)
        come_back(p, "east")
        os.environ["TWINLOG_OPTS"] = os.environ.get("TWINLOG_OPTS", "") + " -Dtwinlog.replay.wait.ms=1"
        code, _ = answer(*(word for word in replay_args(p, "east", "west", "--all") if word != "--producers-done"))
        need(code == 0, "inconclusive: the replay failed")
        send(p.west, "slow", payment)
        twins, slow = (len(values(p.west, topic)) for topic in ("twins", "slow"))
        need((twins, slow) == (2, 1), f"two equal payments are stored as {twins}, and one that was retried as {slow}")
        return "each payment is stored once"


main(check, known="stored as 1, and one that was retried as 2", mode="async")
