"""An old writer's leader is paused while it saves its suffix. Another replica saves it, and the log is truncated and
refilled with the new writer's records. The first must not finish its save with those. Whether it would is a race.
Run it with src/test/python/cases/run."""

import base64
import glob
import json
import os
import signal
import time

from books import create, send, settle, stop_mirroring
from lib import attempt, main, need, pair, say, until
from logs import extent, state
from nodes import begin, nodes

RECORDS = 1200


def exported(p):
    done = attempt("quarantine", "export", "--bootstrap-server", p.east)
    need(done.returncode == 0, f"export: {done.stderr[-300:]}")
    return [base64.b64decode(json.loads(line)["key"]).decode() for line in done.stdout.splitlines()]


def check():
    with pair("--set", "broker.session.timeout.ms=3000", "--set", "broker.heartbeat.interval.ms=500", brokers=3) as p:
        create(p, "pay")
        settle(p, "west")
        stop_mirroring(p, "east")
        send(p.east, "pay", [{"key": f"old{i}", "value": os.urandom(50_000)} for i in range(RECORDS)])
        p.fail_over()
        send(p.west, "pay", [{"key": f"new{i}", "value": "v"} for i in range(2 * RECORDS)])
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: len(state(p.east, "pay").isrs) == 3, "all replicas in sync")
        rejoin = begin("rejoin", "--bootstrap-server", p.east)
        pieces = nodes(p, "east")[0]["dir"] + "/data/__twinlog_quarantine-*/*.log"
        while sum(map(os.path.getsize, glob.glob(pieces))) < 3_000_000:
            need(rejoin.poll() is None, "inconclusive: the rejoin saved nothing")
            time.sleep(0.002)
        saver = state(p.east, "pay").leader
        pid = next(int(open(n["dir"] + "/pid").read()) for n in nodes(p, "east") if n["id"] == saver)
        os.kill(pid, signal.SIGSTOP)
        try:
            say("paused", saver, "after", sum(map(os.path.getsize, glob.glob(pieces))), "bytes")
            others = ",".join(f"127.0.0.1:{n['ports']['DIRECT']}" for n in nodes(p, "east") if n["id"] != saver)
            until(lambda: state(others, "pay").leader not in (saver, -1), "another leader")
            until(lambda: extent(others, "pay")[1] == 2 * RECORDS, "the new records on the old writer")
            before = p.command("quarantine list", others)
        finally:
            os.kill(pid, signal.SIGCONT)
            say("resumed")
        until(lambda: len(state(p.east, "pay").isrs) == 3, "all replicas in sync")
        time.sleep(17)  # as long as an append is retried
        rejoin.kill()
        keys = exported(p)
        new = sum(key.startswith("new") for key in keys)
        need(
            keys == [f"old{i}" for i in range(RECORDS)],
            f"the export has {len(keys) - new} lost records and {new} of the new writer's",
        )
        need(p.command("quarantine list", p.east) == before, "the range was stored anew")
        return "the first save stands"


main(check, mode="async")
