"""Idle share groups are set back, or deleted, one after another while a switchover runs. Each acknowledged order must stand,
and a listing must never give another start offset. CONTROL=1: the orders come 10 s earlier. BULK=300: so many resets, all
acknowledged before the switchover is ordered."""

import os
import subprocess
import time
from collections import Counter

from lib import CONTROL, TWINLOG, Java, main, missing, named, need, pair, say, until, write
from polling import finish

BULK = int(os.environ.get("BULK", 0))


def ask(tool, verb, groups):
    tool.lines.clear()
    for group in groups:
        tool.tell(f"{verb} {group}")
    until(lambda: len(tool.lines) == len(groups), "the answers", 90)
    return dict(line.split()[1:] for line in tool.lines)


def check():
    with pair("--combined", rtt_ms=int(os.environ.get("RTT", 200))) as p:
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 100))
        tool = Java(p, "tool", "ShareOrders", p.clients)
        reset, deleted = named("reset", 0, BULK or 30), named("deleted", 0, 0 if BULK else 30)
        until(lambda: set(ask(tool, 100, [*reset, *deleted, "idle"]).values()) == {"ok"}, "the groups")
        time.sleep(30 if BULK else 10)
        p.settle()
        order = [TWINLOG, "switchover", "--bootstrap-server", p.west, "--await-yes"]
        flip = subprocess.Popen(
            order, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        need(any("Ready" in line for line in flip.stdout), "inconclusive: the switchover is not ready")
        tool.lines.clear()
        if not CONTROL and not BULK:
            flip.stdin.write("yes\n")
            flip.stdin.flush()
        for one, other in zip(reset, deleted):
            for line in (f"10 {one}", f"delete {other}", "list idle"):
                tool.tell(line)
            time.sleep(0.05)
        if BULK:
            ask(tool, 10, reset)
        until(lambda: len(tool.lines) == (BULK or 90), "the answers", 90)
        time.sleep(10 * CONTROL)
        flip.communicate("yes\n" if CONTROL or BULK else None, 90)
        need(flip.returncode == 0, "inconclusive: the switchover failed")
        answers = [line.split() for line in tool.lines]
        say(Counter((verb, answer) for verb, _, answer in answers))
        time.sleep(40 if BULK else 15)
        starts = ask(tool, "list", [group for _, group, answer in answers if answer == "ok"])
        undone = [group for group in reset if starts.get(group, "10") != "10"]
        wrong = []
        if undone:
            reader = Java(p, "reader", "ShareReader", p.clients, "t", undone[0])
            finish(p.west, "t", [reader.lines])
            wrong.append(
                f"{len(undone)} resets undone {Counter(starts[g] for g in undone)}; {undone[0]}: {missing(named('r', 10, 100), reader.lines)}"
            )
        told = {group: answer for verb, group, answer in answers if verb == "delete"}
        if back := Counter(told[g] for g, start in ask(tool, "list", deleted).items() if start == "100"):
            wrong.append(f"groups exist whose deletion was answered {back}")
        if failed := Counter(answer for answer in told.values() if answer != "ok"):
            wrong.append(f"deletions were answered {failed}")
        if untrue := sum(verb == "list" and answer == "none" for verb, _, answer in answers):
            wrong.append(f"{untrue} listings of an untouched group gave no offset")
        need(not wrong, wrong)
        return "every order stands"


main(check, mode="async")
