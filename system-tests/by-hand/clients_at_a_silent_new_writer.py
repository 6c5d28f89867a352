"""The new writer freezes just after the handover, and the old one takes the link back. Running Java producers should go on then."""

import os
import signal
import time

from lib import Java, main, need, pair, until
from nodes import Log, begin, pids
from synchronous import make_synchronous

COUNT = 20


def check():
    with pair("--combined", rtt_ms=300) as p:
        p.topics(t=1)
        make_synchronous(p, "3s")
        producers = Java(p, "producers", "Crossers", p.clients, str(COUNT), "1")
        until(lambda: len(producers.lines) == COUNT, "each producer's first write")
        log, standby = Log(p, "east"), set(pids(p, "west"))
        command = begin("switchover", "--bootstrap-server", p.west)
        log.wait_for("phase=REJOINING")
        try:
            for pid in standby:
                os.kill(pid, signal.SIGSTOP)
            log.wait_for("phase=WRITING")
            reopened = time.monotonic()
            producers.tell("mark")
            until(lambda: len(producers.lines) == 2 * COUNT, "the producers go on", 120)
            waited = time.monotonic() - reopened
        finally:
            command.kill()
            for pid in standby:
                os.kill(pid, signal.SIGCONT)
        need(waited < 10, f"the last producer went on {waited:.0f} s after the writer")
        return f"the last producer went on {waited:.1f} s after the writer"


main(check)
