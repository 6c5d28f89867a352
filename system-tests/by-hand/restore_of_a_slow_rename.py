"""A broker needs longer than a call's limit to move a restored topic's logs. `restore-topic` must wait, and end its work."""

import signal
import time

from deleting import kept_copies, send_signal
from lib import admin, main, need, pair, until, write
from nodes import Log, begin, nodes

STALL_S = 17


def check():
    with pair("--set", "auto.create.topics.enable=false") as p:
        p.topics(jobs=300)
        p.command("link pause", p.east)
        write(p.east, "jobs", ["job"])
        east = admin(p.east)
        east.delete_topics(["jobs"])["jobs"].result(120)
        until(lambda: "jobs" in kept_copies(p, p.east), "the kept copy")

        log = Log(p, "east")
        restore = begin("link", "restore-topic", "--bootstrap-server", p.east, "--topic", "jobs")
        log.wait_for("Created log for partition jobs-")
        send_signal(nodes(p, "east"), signal.SIGSTOP)
        time.sleep(STALL_S)
        send_signal(nodes(p, "east"), signal.SIGCONT)
        answer, _ = restore.communicate(timeout=150)
        need(restore.returncode == 0, f"the restore gave up: {answer}")
        kinds = [event["kind"] for event in p.command("history", p.east)["events"]]
        need("restore" in kinds, f"the history has only {kinds}")
        return "the restore waited for its broker"


main(check)
