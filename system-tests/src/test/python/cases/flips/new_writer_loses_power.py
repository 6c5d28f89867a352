"""The new writer of a synchronous switchover loses power, before its coordinators have taken over or just after.
The old writer must not give up its own for what is left there, and its failover must bring them back as they were.
If the operator chooses the new writer instead, that must go on."""

import os
import signal
from pathlib import Path

from lib import committed, main, need, pair
from logs import commit
from misspelling import before, before_west
from nodes import SPARE, Log, begin, nodes, pids
from restores import ONE_EACH, await_problem, tear_shadows
from synchronous import await_zero_loss, make_synchronous
from wire import Wire

LOGS = ("__consumer_offsets", "__transaction_state")


def lose_power(p, line, back, cluster, phase):
    """As that cluster enters the phase. Returns a producer that was fenced just before."""
    await_zero_loss(p)
    zombie, successor = Wire(p.east, name="teller"), Wire(p.east, name="teller")
    need(zombie.start() == successor.start() == 0, "inconclusive: no start")
    commit(p.east, phase, "pay", 0)

    # The new writer must not hear of the handover in the moment before it dies, or it may take over in part.
    back.untold = {b"REJOINING"} if phase == "REJOINING" else frozenset()
    line.hidden = {name.encode() for name in LOGS} | back.untold
    log, own_log, brokers = Log(p, cluster), Log(p, "west"), pids(p, "west")
    switchover = begin("switchover", "--bootstrap-server", p.west, "--timeout", "10m")
    try:
        log.wait_for(f"phase={phase}")
        for pid in brokers:
            os.kill(pid, signal.SIGKILL)
    finally:
        switchover.kill()
    p.act("power-loss", "west")
    if phase == "REJOINING":
        need("phase=PROMOTING" not in own_log.file.read(), "inconclusive: the new writer heard of the handover")
        tear_shadows(p)
        # Its rejoin set its own transactional IDs aside, and noted how long that log then was.
        for segment in Path(nodes(p, "west")[0]["log_dir"]).glob("__transaction_state-0/*.log"):
            os.truncate(segment, 0)
    line.hidden = back.untold = frozenset()
    p.act("start", "west")
    await_problem(p.west, "writer-short", *LOGS)
    return zombie


def check():
    with pair(*ONE_EACH, rtt_ms=200) as p:
        line, back = before_west(p), before(p, "east", port=SPARE + 1)
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        p.command("link alter", p.west, "--peer", f"127.0.0.1:{SPARE + 1}")
        p.topics(pay=1)
        make_synchronous(p, "never")

        zombie = lose_power(p, line, back, "west", "WRITING")
        need(p.command("failover", p.east, "--depose-live-writer")["lossless"], "the failover was lossy")
        need(zombie.add("pay") != 0, "a fenced producer is back")
        need(committed(p.east, "WRITING", "pay") == 0, "a commit is gone")
        p.command("rejoin", p.west)

        lose_power(p, line, back, "east", "REJOINING")
        p.command("link accept-restore", p.west)
        need(Wire(p.west, name="teller").start() == 0, "no producer starts on the chosen writer")
        commit(p.west, "later", "pay", 0)
        await_zero_loss(p)
        return "the old writer kept its coordinators until the operator chose"


main(check, mode="async")
