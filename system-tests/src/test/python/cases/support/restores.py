"""For cases in which the writer is restored, or loses the ends of its logs."""

import time

from lib import attempt, named, need, pair, read, until, write
from nodes import checked


def await_problem(cluster, code, *logs):
    """Until `check` names these logs under that code."""

    def names_them():
        texts = [problem for problem in checked(cluster)[1].split(" | ") if problem.startswith(f"{code}:")]
        return any(all(log in text for log in logs) for text in texts)

    until(names_them, f"{code} for {logs}", 90)


def accept_loss(p, *logs):
    """The operator's word for the writer's logs, once the standby has found these short."""
    await_problem(p.east, "writer-short", *logs)
    p.command("link accept-restore", p.east)


def restore_without_controller(cluster):
    """Backs the writer up, writes on and restores it, all while one cluster's controller is away."""
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.settle()
        controller = f"{cluster}/{p.layout['clusters'][cluster]['controllers'][0]['id']}"
        # A backup would wake a frozen node of its cluster.
        p.act("pause" if cluster == "west" else "kill", controller)
        time.sleep(2)
        p.act("backup", "east")
        time.sleep(3)
        write(p.east, "t", named("later", 0, 100), **{"enable.idempotence": False})
        until(lambda: len(read(p.west, "t")) == 110, "the standby has the records")
        p.act("restore", "east")
        if cluster == "west":
            p.act("resume", controller)
        p.act("start", "east")
        until(
            lambda: "copies-differ" in checked(p.west)[1] or len(read(p.west, "t")) < 110, "the logs are compared", 90
        )
        left = len(read(p.west, "t"))
        saved = len(attempt("quarantine", "export", "--bootstrap-server", p.west).stdout.splitlines())
        need(left == 110, f"the standby has {left} of 110 acknowledged records, and {saved} are in quarantine")
        return "the restore is noticed, and the standby keeps its copy"
