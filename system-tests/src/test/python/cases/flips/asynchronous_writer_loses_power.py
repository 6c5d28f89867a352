"""The new writer of an asynchronous switchover loses power as it is promoted, and its shadows lose their ends. Its coordinators
must not take over from those until the operator has chosen."""

import os
import re
import signal

from lib import main, need, pair, until
from logs import commit
from nodes import Log, begin, checked, pids
from restores import ONE_EACH, await_problem, tear_shadows
from synchronous import Attempt
from wire import Wire


def check():
    with pair("--mode", "async", "--combined", *ONE_EACH, rtt_ms=600) as p:
        p.topics(pay=1)
        zombie, successor = Wire(p.east, name="teller"), Wire(p.east, name="teller")
        need(zombie.start() == successor.start() == 0, "inconclusive: no start")
        commit(p.east, "books", "pay", 0)
        p.settle()

        log, (broker,) = Log(p, "east"), set(pids(p, "west"))
        switchover = begin("switchover", "--bootstrap-server", p.west, "--timeout", "10m")
        try:
            log.wait_for("phase=REJOINING")
            os.kill(broker, signal.SIGKILL)
        finally:
            switchover.kill()
        p.act("power-loss", "west")
        tear_shadows(p)
        p.act("start", "west")

        third = Attempt(Wire(p.west, name="teller").start)
        until(
            lambda: third.succeeded() or re.search("writer-short[^|]*__transaction_state", checked(p.west)[1]),
            "the promotion",
            90,
        )
        need(not third.succeeded(), "a coordinator serves from a shadow that has lost its end")
        await_problem(p.west, "writer-short", "__consumer_offsets", "__transaction_state")

        p.command("link accept-restore", p.west)
        need(Wire(p.west, name="teller").start() == 0, "no producer starts on the chosen writer")
        commit(p.west, "later", "pay", 0)
        until(lambda: p.command("status", p.east)["promotable"], "the old writer's rejoin")
        return "the coordinators waited for the operator"


main(check)
