"""A switchover's --timeout holds whatever its value and across a restart, and the command tells who writes.

The line is long, so that a signal sent on a log line arrives before the next step does. Arguments choose among the parts.
"""

import os
import signal
import subprocess
import sys

from lib import Short, main, named, need, pair, read, say, until, write
from nodes import Log, begin, nodes, pids, writers

OTHER = {"east": "west", "west": "east"}


def endless(p, old, new):
    command = begin("switchover", "--bootstrap-server", getattr(p, new), "--timeout", 9999999999)
    try:
        command.wait(60)
    except subprocess.TimeoutExpired:
        command.kill()
    need(writers(p) == [new], f"after a switchover with an endless timeout, the writers are {writers(p)}")


def restart(p, old, new):
    log = Log(p, old)
    command = begin("switchover", "--bootstrap-server", getattr(p, new), "--timeout", "8s")
    log.wait_for("step=fence")
    # Its answer is a round trip away, and the handover needs it.
    standby = pids(p, new)
    for pid in standby:
        os.kill(pid, signal.SIGSTOP)
    p.act("kill", f"{old}/{nodes(p, old)[0]['id']}")
    command.kill()
    for pid in standby:
        os.kill(pid, signal.SIGCONT)
    need(p.command("status", getattr(p, new))["role"] == "standby", "inconclusive: it had handed over")
    p.act("start", f"{old}/{nodes(p, old)[0]['id']}")
    until(lambda: writers(p), "a writer")
    need(writers(p) == [old], "a writer that restarted in the pause handed over after the timeout")


def taken_back(p, old, new):
    """The new writer's controller stops in the promotion. If that came too late, the roles are swapped for another try."""
    for _ in range(6):
        log, controller = Log(p, new), pids(p, new)[-1]
        command = begin("switchover", "--bootstrap-server", getattr(p, new), "--timeout", "12s")
        log.wait_for("step=cut")
        os.kill(controller, signal.SIGSTOP)
        try:
            until(lambda: writers(p), "a writer")
            writer = writers(p)
        finally:
            os.kill(controller, signal.SIGCONT)
        said = command.communicate(timeout=90)[0].strip().splitlines()[-1:]
        need((command.returncode == 0) == (writer == [new]), f"{writer} writes, yet: exit {command.returncode}, {said}")
        need(writers(p) == writer, f"{writer} wrote, and now {writers(p)}")
        if writer == [old]:
            return
        old, new = new, old
        p.command("rejoin", getattr(p, new))
    raise Short("inconclusive: no promotion was caught")


def check():
    with pair(rtt_ms=600) as p:
        p.topics(orders=1, filler=100)
        write(p.east, "orders", named("a", 0, 10))
        old = "east"
        for part in (taken_back, restart, endless):
            if part.__name__ in sys.argv or len(sys.argv) == 1:
                p.command("rejoin", getattr(p, OTHER[old]))
                part(p, old, OTHER[old])
                say(part.__name__, "holds")
                old = writers(p)[0]
                need(read(getattr(p, old), "orders") == named("a", 0, 10), f"{old} lacks records")
        return "each switchover ended as it said"


main(check)
