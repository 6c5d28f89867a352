"""Times each command from its launch to its end, on a wide pair whose failover loses records in every partition."""

import json
import resource
import time

from lib import attempt, main, need, say
from wide import PARTITIONS, await_copies, create_topics, fill, wide_pair

EACH = 10


def cpu():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def timed(command, cluster, *more, runs=3):
    times, used = [], cpu()
    for _ in range(runs):
        began = time.monotonic()
        done = attempt(*command.split(), "--bootstrap-server", cluster, *more)
        times.append(f"{time.monotonic() - began:.2f}")
        need(done.returncode == 0, f"{command}: {done.stdout[-300:]} {done.stderr[-300:]}")
    say(f"{command}: {' '.join(times)} s, CPU {(cpu() - used) / runs:.1f}")
    return done.stdout


def check():
    with wide_pair() as p:
        create_topics(p)
        fill(p, EACH, 1000)
        await_copies(p)
        for command in ("link list", "status", "status --json", "check", "switchover --dry-run", "failover --dry-run"):
            timed(command, p.west)
        timed("status", p.east)
        with open(f"{p.folder}/links.yaml", "w") as file:
            file.write(timed("link export", p.east))
        timed("link apply", p.east, "-f", file.name)
        timed("verify", p.west, runs=1)

        p.act("kill", "west")
        fill(p, EACH, 1000)
        p.act("kill", "east")
        p.act("start", "west")
        phases = json.loads(timed("failover --json", p.west, runs=1))["phase_ms"]
        say("its start and connect:", phases["start"], phases["connect"], "ms")
        p.act("start", "east")
        for command in ("rejoin --dry-run", "rejoin", "history", "quarantine list", "lost"):
            timed(command, p.east, runs=1)
        exported = len(timed("quarantine export", p.east, runs=1).splitlines())
        need(exported == EACH * len(PARTITIONS), f"{exported} records were exported")
        return f"{exported} records were exported"


main(check, mode="async")
