"""A clone ends when it expires, runs short of disk, is truncated by the standby, or would change a file of the standby's."""

import glob
import os
import shutil
import signal
import time

from lib import attempt, main, named, need, pair, read, say, twinlog, until, write
from restores import await_problem
from synchronous import Attempt

VALUES = [value + "x" * 1000 for value in named("v", 0, 400)]


def ending(p, folder):
    until(lambda: p.command("rehearsal report", p.west)["state"] != "running", "the rehearsal's end")
    until(lambda: not os.path.exists(folder), "the clone's files removed")
    report = p.command("rehearsal report", p.west)
    say(report["state"], report["reason"])
    return report["state"], report["reason"]


def start(p, *more):
    until(lambda: p.command("status", p.west)["promotable"], "a promotable standby")
    return p.command("rehearsal start", p.west, *more)["nodes"][0]["folder"]


def refusal(verb, cluster, *more):
    done = attempt("rehearsal", verb, "--bootstrap-server", cluster, *more)
    need(done.returncode == 1, f"rehearsal {verb} {more} was not refused")
    return done.stderr


def serve(p, folder):
    servers = p.command("rehearsal serve", p.west, "--heap", "512m")["bootstrap_servers"]
    return servers, int(open(f"{folder}/served").read())


def runs(pid):
    return bool(glob.glob(f"/proc/{pid}/task/*/fd/*"))


def await_ended(pid):
    until(lambda: not runs(pid), "the clone's node ended")


def ends_before_it_shrinks(pid, segment):
    with open(segment) as file:
        size = os.fstat(file.fileno()).st_size
        while os.fstat(file.fileno()).st_size == size:
            time.sleep(0.02)
    time.sleep(0.1)  # A process gives up its lock a moment before its other files.
    need(not runs(pid), "it runs")


def check():
    with pair("--mode", "async", rtt_ms=10) as p:
        logs = p.layout["clusters"]["west"]["brokers"][0]["log_dir"]
        p.topics(t=1)
        write(p.east, "t", VALUES[:200])
        p.settle()
        p.act("backup", "east")
        write(p.east, "t", VALUES[200:])
        p.settle()
        need("on the standby" in refusal("start", p.east), "the writer was cloned")
        need(
            "MB free" in refusal("start", p.west, "--keep-free", shutil.disk_usage(logs).total),
            "the disk is not guarded",
        )
        need(not os.path.exists(f"{logs}.rehearsal"), "a refused start left files")
        need(ending(p, start(p, "--expire-after", "25s")) == ("ended", "it expired"), "it did not expire")

        # Without its recovery points, Kafka recovers every segment after a crash.
        folder = start(p)
        need("is running" in refusal("start", p.west), "two rehearsals ran")
        _, pid = serve(p, folder)
        os.kill(pid, signal.SIGKILL)
        await_ended(pid)
        os.remove(f"{folder}/data/recovery-point-offset-checkpoint")
        before = {file: os.stat(file).st_mtime_ns for file in glob.glob(f"{logs}/t-0/{0:020}.*")}
        refusal("serve", p.west)
        need("which the standby shares" in open(f"{folder}/node.out").read(), "the node stopped for another reason")
        need(before == {file: os.stat(file).st_mtime_ns for file in before}, "the clone rewrote the standby's files")
        p.command("rehearsal discard", p.west)

        # With no room beside the log directory, as at the root of a mount, the broker must still start.
        open(f"{logs}.rehearsal", "w").close()
        folder = start(p)
        need(folder.startswith(f"{logs}/"), f"inconclusive: the clone is in {folder}")
        servers, pid = serve(p, folder)
        p.act("stop", "west/201")
        need(read(servers, "t") == VALUES, "the clone lacks records")
        p.act("start", "west/201")
        p.settle()
        p.act("restore", "east")
        p.act("start", "east")
        await_problem(p.east, "writer-restored")
        in_time = Attempt(lambda: ends_before_it_shrinks(pid, f"{logs}/t-0/{0:020}.log"))
        p.command("link accept-restore", p.east)
        need(ending(p, folder)[0] == "void", "a truncated clone is not void")
        need(in_time.succeeded(), "the clone went on serving a file that the standby had truncated")
        await_ended(pid)

        p.settle()
        _, pid = serve(p, start(p))
        twinlog("sandbox", "down", "--dir", p.folder)
        await_ended(pid)
        return "each ended the clone"


main(check, mode="async")
