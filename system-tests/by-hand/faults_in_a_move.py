"""Moves an application to and fro between two links, with three brokers a side, and strikes as a step is stored.

PLAN lists STEP:FAULT, with commas; the default takes a quarter of an hour. After each, both clusters must agree on the links'
names, and running clients of Java, Streams and librdkafka go on. In the end nothing is lost, doubled or skipped."""

import os
import signal
import threading
from pathlib import Path

from lib import attempt, comes_true, main, need, pair, read, say, until
from moving import CARDS, SPLIT, STEPS, allow_moves, at_step, selections
from nodes import nodes, pids
from straddling import LINKS, Clients, make_topics

FAULTS = (
    "writers-driver",
    "writers-broker",
    "standbys-driver",
    "witness",
    "line",
    "writer",
    "standby",
    "word",
    "deposed",
)
PLAN = os.environ.get("PLAN", "").split(",") if "PLAN" in os.environ else [f"{s}:{f}" for s in STEPS for f in FAULTS]


class Stage:
    def __init__(self, p):
        self.p, self.writer, self.standby = p, "east", "west"

    def at(self, cluster):
        return self.p.layout["clusters"][cluster]["direct"]

    def node(self, fault):
        return nodes(self.p, self.standby if fault == "standbys-driver" else self.writer)[-(fault == "writers-broker")]

    def strike(self, fault):
        """A signal, since the steps last only tenths of a second."""
        p = self.p
        victims = {"writer": self.writer, "standby": self.standby, "word": self.standby}
        if fault in victims:
            for pid in pids(p, victims[fault]):
                os.kill(pid, signal.SIGKILL)
        elif fault == "witness":
            p.act("kill", "witness")
        elif fault in ("line", "deposed"):
            p.act("cut", "east", "--to", "west")
        else:
            os.kill(int(Path(self.node(fault)["dir"], "pid").read_text().split()[0]), signal.SIGKILL)

    def fail_over(self, *flags):
        done = attempt("failover", "--bootstrap-server", self.at(self.standby), "--all-links", *flags)
        need(done.returncode == 0, f"no lossless failover: {done.stdout} {done.stderr}")
        self.writer, self.standby = self.standby, self.writer

    def mend(self, fault):
        p = self.p
        if fault == "writer":
            self.fail_over()
            p.act("start", self.standby)
        elif fault == "deposed":
            self.fail_over("--depose-live-writer")
        elif fault in ("standby", "word"):
            if fault == "word":
                gave_up = attempt("link", "move", "--bootstrap-server", self.at(self.writer), "--vouch-peer-dead")
                say("the operator's word:", gave_up.stdout.strip(), gave_up.stderr.strip())
            p.act("start", self.standby)
        elif fault == "witness":
            p.act("start", "witness")
        elif fault != "line":
            p.act("start", f"{self.standby if fault == 'standbys-driver' else self.writer}/{self.node(fault)['id']}")
        if fault in ("line", "deposed"):
            p.act("heal", "east")
        if fault in ("writer", "deposed"):
            until(self.rejoins, "the rejoin", 120)

    def rejoins(self):
        return attempt("rejoin", "--bootstrap-server", self.at(self.standby), "--all-links").returncode == 0

    def has_cards(self):
        return "cards.*" in selections(self.at(self.writer))["cards"][0]["include"]

    def move(self, *more):
        way = ("cards", "main") if self.has_cards() else ("main", "cards")
        flags = ("--link", way[0], "--to", way[1], *CARDS, "--timeout", "30s", *more)
        return attempt("link", "move", "--bootstrap-server", self.at(self.writer), *flags)

    def run(self, step, fault):
        need(comes_true(lambda: self.move("--dry-run").returncode == 0, 150), self.move("--dry-run").stderr)
        had, ended = self.has_cards(), []
        watched = self.standby if step == "decided" else self.writer
        with at_step(self.p, watched, step) as reached:
            order = threading.Thread(target=lambda: ended.append(self.move()), daemon=True)
            order.start()
            need(reached(lambda: not order.is_alive()), f"inconclusive: no step '{step}': {ended}")
        self.strike(fault)
        if fault in ("line", "witness", "standby"):
            order.join(20)
        self.mend(fault)
        order.join()
        agree = comes_true(lambda: selections(self.p.east) == selections(self.p.west) is not None, 90)
        need(agree, f"east has {selections(self.p.east)}, and west {selections(self.p.west)}")
        moved = self.has_cards() != had
        need(moved or ended[0].returncode != 0, "the command confirmed a move that was not made")
        say(f"{step}:{fault}", "moved;" if moved else "stayed;", (ended[0].stdout + ended[0].stderr).splitlines()[-1])


def check():
    with pair(brokers=3, rtt_ms=100, heap="400m") as p:
        allow_moves(p)
        make_topics(p, "java", "txn", "rd", "misc")
        p.command("link alter", p.east, "--degrade-after", "never")
        clients, stage = Clients(p), Stage(p)
        clients.go_on("at first", *LINKS)
        say("split in", p.command("link split", p.east, *SPLIT[2:], *CARDS, "--timeout", "30s")["closed_ms"])
        for each in PLAN:
            stage.run(*each.split(":"))
            clients.go_on(f"after {each}", *LINKS)
        counts = clients.finish()
        for name in LINKS:
            wanted = [str(n) for n in range(counts[f"{name}:committed"])]
            need(read(stage.at(stage.writer), f"{name}.txn") == wanted, f"{name} has other transactions than committed")
            done = attempt("verify", "--bootstrap-server", stage.at(stage.writer), "--link", name)
            need(done.returncode == 0, f"the copies of {name} differ: {done.stdout} {done.stderr}")
        return f"nothing was lost, doubled or skipped: {dict(counts)}"


main(check)
