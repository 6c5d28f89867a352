"""The new writer freezes just after the handover, and the old one takes the link back. A running producer should go on then."""

import os
import signal
import time

from lib import main, need, pair, until
from nodes import Log, Writer, begin, pids
from synchronous import make_synchronous


def check():
    with pair("--combined", rtt_ms=300) as p:
        p.topics(orders=1)
        make_synchronous(p, "3s")
        writer = Writer(p.clients, "orders")
        until(lambda: writer.acks, "a first write")
        log, standby = Log(p, "east"), set(pids(p, "west"))
        command = begin("switchover", "--bootstrap-server", p.west)
        log.wait_for("phase=REJOINING")
        try:
            for pid in standby:
                os.kill(pid, signal.SIGSTOP)
            log.wait_for("phase=WRITING")
            reopened = time.monotonic()
            until(lambda: writer.acks[-1] > reopened, "the producer goes on", 120)
            waited = time.monotonic() - reopened
        finally:
            command.kill()
            for pid in standby:
                os.kill(pid, signal.SIGCONT)
        need(waited < 10, f"the producer went on {waited:.0f} s after the writer")
        return f"the producer went on {waited:.1f} s after the writer"


main(check)
