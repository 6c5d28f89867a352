"""A standby that falls silent in a switchover does not pause writes for the whole timeout, before the handover or after it.

The line is long, so that a signal sent on a log line arrives before the next step does.
"""

import os
import signal
import time

from lib import main, need, pair, read, say, until, write
from nodes import Log, begin, pids
from synchronous import await_zero_loss, make_synchronous

TIMEOUT_S = 30


def freeze_standby(p, moment):
    await_zero_loss(p)
    log, standby = Log(p, "east"), pids(p, "west")
    command = begin("switchover", "--bootstrap-server", p.west, "--timeout", f"{TIMEOUT_S}s")
    log.wait_for(moment)
    frozen = time.monotonic()
    try:
        for pid in standby:
            os.kill(pid, signal.SIGSTOP)
        log.wait_for("phase=WRITING")
        paused = time.monotonic() - frozen
        write(p.east, "orders", [moment])
        say(f"frozen at {moment}: open after {paused:.1f} s, and written after {time.monotonic() - frozen:.1f}")
    finally:
        for pid in standby:
            os.kill(pid, signal.SIGCONT)
    need(paused < TIMEOUT_S - 5, f"frozen at {moment}, the standby paused writes for {paused:.0f} s")
    need(command.wait(90) != 0, "the command reported a switchover that was given up")


def check():
    with pair(rtt_ms=600) as p:
        p.topics(orders=1)
        make_synchronous(p, "3s")
        moments = ["step=fence", "phase=REJOINING"]
        for moment in moments:
            freeze_standby(p, moment)
        until(lambda: "deposed" in str(p.command("status", p.west)["problems"]), "west is deposed")
        p.command("rejoin", p.west)
        await_zero_loss(p)
        need(read(p.east, "orders") == moments, "the writer lacks records")
        return "the writer reopened, and took the link back"


main(check, mode="async")
