"""Moves pipelines between a synchronous link and an asynchronous one, and fails both over with loss just after the last move.
Each transaction is whole with its offsets, and none that had committed before that move is lost.

INTO names the last move's target: main, which is synchronous, or side. The line is cut at STEP, and AFTER seconds. With
TWINLOG_SANDBOX_JVM_OPTION=-Dtwinlog.order.after.transactions=0, main keeps no recovery point."""

import os
import signal
import threading
import time

from lib import attempt, comes_true, main, need, pair, say, until
from moving import PARTITIONS, Pipeline, allow_moves, at_step, check_whole, go_on, names, refusal
from nodes import pids

INTO, STEP = os.environ.get("INTO", "side"), os.environ.get("STEP", "opened")
AFTER = float(os.environ.get("AFTER", 0))
APPLICATIONS, PIPELINES = ("orders", "cards", "fx"), 2


def order(p, source, target, *more):
    flags = ("--link", source, "--to", target, *names("fx"), "--timeout", "30s", *more)
    return attempt("link", "move", "--bootstrap-server", p.east, *flags)


def move(p, pipelines, source, target):
    until(lambda: order(p, source, target, "--dry-run").returncode == 0, "both links at rest")
    done = order(p, source, target)
    need(done.returncode == 0, done.stderr)
    say(f"to {target}:", done.stdout.splitlines()[-1])
    go_on(pipelines, f"after the move to {target}")


def check():
    with pair("--combined", brokers=2, rtt_ms=60, heap="400m") as p:
        allow_moves(p)
        p.topics(**{f"{name}.out": PARTITIONS for name in APPLICATIONS})
        pipelines = [Pipeline(p, name, index) for name in APPLICATIONS for index in range(PIPELINES)]
        go_on(pipelines, "at first")
        p.command("link split", p.east, "--into", "side", *names("cards"), "--timeout", "30s")
        p.command("link alter", p.east, "--link", "side", "--mode", "async")
        way = ["main", "side", "main", "side"] + (["main"] if INTO == "main" else [])
        for source, target in zip(way[:-2], way[1:-1]):
            move(p, pipelines, source, target)

        until(lambda: order(p, *way[-2:], "--dry-run").returncode == 0, "both links at rest")
        before = {each: each.done if each.id.startswith("fx") else 0 for each in pipelines}
        with at_step(p, "west" if STEP == "decided" else "east", STEP) as reached:
            last = threading.Thread(target=order, args=(p, *way[-2:]), daemon=True)
            last.start()
            need(reached(lambda: not last.is_alive()), f"inconclusive: no step '{STEP}'")
        if AFTER:
            time.sleep(AFTER)
            p.lag()
            time.sleep(3)
        for pid in pids(p, "east"):
            os.kill(pid, signal.SIGKILL)
        for each in pipelines:
            each.stopped = True
        p.command("failover", p.west, "--all-links", "--accept-loss")
        time.sleep(5)  # A commit that was under way may yet be repeated.
        kept = [check_whole(p.west, each, before[each]) for each in pipelines]
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: attempt("rejoin", "--bootstrap-server", p.east, "--all-links").returncode == 0, "the rejoin", 120)
        merge = ("link", "merge", "--link", "side", "--into", "main", "--dry-run")
        need(comes_true(lambda: "five minutes" in refusal(p.west, *merge)), refusal(p.west, *merge))
        return f"committed before the move/kept/committed: {kept}"


main(check)
