"""An old writer's leader has saved its suffix, and its thread stalls just before the index entry. Another replica saves the range,
which is then purged. The late entry must not bring it back. Run it with src/test/python/cases/run."""

import time

from books import settle, stop_mirroring
from holding import Hold
from lib import main, need, pair, until, write
from logs import state
from markers import place
from nodes import begin, nodes


def check():
    with pair("--combined", brokers=3) as p:
        p.topics(pay=1)
        settle(p, "west")
        stop_mirroring(p, "east")
        write(p.east, "pay", ["lost"])
        p.fail_over()
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: len(state(p.east, "pay").isrs) == 3, "all replicas in sync")
        place(p.east, "pay", 103, 102, 101)
        saver = Hold(
            p, nodes(p, "east")[2], "io.twinlog.agent.records.OwnTopic", "append", r"Journal.*QuarantineStore.*Leader"
        )
        rejoin = begin("rejoin", "--bootstrap-server", p.east)
        saver.wait()
        place(p.east, "pay", 101, 102, 103)
        until(lambda: rejoin.poll() == 0, "the end of the rejoin")
        need(p.command("quarantine purge", p.east, "--all")["ranges"], "inconclusive: nothing was saved")
        saver.release()
        time.sleep(5)
        need(not p.command("quarantine list", p.east)["ranges"], "the purged range is back")
        return "the purge stands"


main(check, mode="async")
