"""A secured pair on the previous release goes to this one by a rolling restart, under load.

On the way it switches over and fails over with both releases in both clusters, and one node goes back. What the previous
release stored is opened afterwards. The link is then made synchronous, and flips twice more without a loss.
It needs that release's folder, so the suite does not run it:

    PREVIOUS=/path/to/0.5.1 system-tests/src/test/python/cases/run system-tests/by-hand/upgrade.py

PLAN names one of PLANS. A node's release is what the sandbox's agent jar, a symbolic link here, points to when it starts.
"""

import base64
import collections
import json
import os
import subprocess
import threading
import time

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, TopicPartition
from confluent_kafka.admin import NewTopic

import lib
from lib import JARS, PROGRAMS, RELEASE, Java, main, need, pair, say, until
from nodes import configure, nodes
from secured import Keys

OLD, NEW = os.path.abspath(os.environ["PREVIOUS"]), RELEASE
TOPICS = {"plain": 3, "ta": 3, "tb": 3, "long": 2, "pipe-classic": 2, "pipe-consumer": 2, "doomed": 1}
OTHER = {"east": "west", "west": "east"}

# Each plan starts with east writing, and leaves a node of each cluster for the last roll.
PLANS = {
    "mixed": "open a, up west 291 201 202, back west 201, switch, commit a, up east 191 101, fail, up west 201",
    # The same on a default link.
    "synchronous": "protect, open a, up west 291 201 202, back west 201, switch, commit a, up east 191 101, fail, up west 201",
    # The link also degrades and returns, with a mixed standby and with both clusters mixed.
    "degrading": "protect, open a, up west 291 201 202, degrade, switch, commit a, up east 191 101, degrade, fail",
    # The standby is upgraded first, as the manual says, and the flips are between the releases.
    "whole": "open a, up west 291 201, back west 291, up west 291 202 203, switch, switch, commit a, fail",
    # The drivers and the controllers are the last to go.
    "drivers-last": "open a, up west 203 202, up east 103 102, switch, commit a, fail, back east 102, fail",
    # An upgraded node drives the flips, and then goes back.
    "driver-back": "up west 291 201, up east 191 101, fail, open a, back west 291 201, switch, back east 191 101, commit a, fail",
}


def fields(value, *path):
    """Each leaf of a JSON value with its path, so that a later release may add fields but not change one."""
    if not isinstance(value, dict | list):
        return {(*path, value)}
    children = value.items() if isinstance(value, dict) else enumerate(value)
    return {leaf for key, child in children for leaf in fields(child, *path, key)}


class Upgrade:
    def __init__(self, p):
        self.p, self.keys, self.writer, self.faults = p, Keys(p), "east", []
        self.release = {
            f"{name}/{node['id']}": OLD
            for name in ("west", "east")
            for node in p.layout["clusters"][name]["controllers"] + p.layout["clusters"][name]["brokers"]
        }
        self.failovers, self.events, self.protected_from = [], [], None
        self.login = self.keys.operators_login()

    def expect(self, holds, message):
        if not holds:
            say("WRONG:", message)
            self.faults.append(message)

    def attempt(self, verb, cluster, *more):
        return lib.attempt(*verb.split(), "--bootstrap-server", getattr(self.p, cluster), *self.keys.operator, *more)

    def command(self, verb, cluster, *more):
        return self.p.command(verb, getattr(self.p, cluster), *self.keys.operator, *more)

    def problems(self, cluster):
        code, codes = self.keys.problems(cluster, "main")
        return code, sorted(set(codes))

    def ready(self):
        standby, end = OTHER[self.writer], time.monotonic() + 90
        while (found := self.problems(standby))[0] or "one-replica" in found[1]:
            need(time.monotonic() < end, f"{standby} is not ready after 90 s: {self.attempt('check', standby).stdout}")

    # Nodes

    def point(self, name, release):
        path = f"{self.p.folder}/release/{name}"
        if not os.path.islink(path):
            os.rename(path, f"{path}.first")
            os.symlink(f"{OLD}/{name}", path)
        os.symlink(f"{release}/{name}", f"{path}.next")
        os.rename(f"{path}.next", path)

    def start(self, node):
        self.point("twinlog-agent.jar", self.release[node])
        self.p.act("start", node)

    def start_region(self, cluster):
        nodes = [node for node in self.release if node.startswith(cluster)]
        if len({self.release[node] for node in nodes}) == 1:
            self.point("twinlog-agent.jar", self.release[nodes[0]])
            return self.p.act("start", cluster)
        for node in nodes:
            self.start(node)

    def roll(self, release, cluster, *ids):
        for node in (f"{cluster}/{id}" for id in ids):
            self.p.act("stop", node)
            self.release[node] = release
            self.start(node)
            until(lambda: self.in_sync(cluster), "replicas in sync", 90)
        self.ready()

    def in_sync(self, cluster):
        topics = self.keys.root[cluster].list_topics(timeout=30).topics.values()
        return all(len(part.isrs) == len(part.replicas) for t in topics for part in t.partitions.values())

    def up(self, cluster, *ids):
        self.roll(NEW, cluster, *ids)

    def back(self, cluster, *ids):
        self.roll(OLD, cluster, *ids)

    # Flips

    def switch(self):
        old, self.writer = self.writer, OTHER[self.writer]
        self.command("switchover", self.writer)
        self.command("rejoin", old)
        self.ready()
        time.sleep(3)

    def fail(self):
        old, self.writer = self.writer, OTHER[self.writer]
        is_lossless = self.protected_from is not None
        if is_lossless:
            self.await_zero_loss()
        else:
            self.p.act("cut", old, "--to", self.writer)
            time.sleep(2)
        self.p.act("kill", old)
        report = self.command("failover", self.writer)
        self.expect(bool(report.get("lossless")) == is_lossless, f"the verdict is {report.get('lossless')}")
        self.failovers.append({"old": old, "generation": report["generation"]})
        self.p.act("heal", old)
        time.sleep(8)
        self.start_region(old)
        self.command("rejoin", old)
        self.ready()
        self.failovers[-1]["lost"] = self.lost(report["generation"])

    def degrade(self):
        self.p.act("cut", self.writer, "--to", OTHER[self.writer])
        until(lambda: self.command("status", self.writer)["protection"] == "degraded", "the link degrades")
        known = len(self.events)
        until(lambda: len(self.of("ACK", known)) > 100, "writes go on")
        self.p.act("heal", self.writer)
        self.await_zero_loss()

    def await_zero_loss(self):
        until(lambda: all(self.command("status", name)["protection"] == "zero-loss" for name in OTHER), "zero loss")

    def is_in_order(self):
        return "in_order" in self.command("status", OTHER[self.writer])["figures"]

    def protect(self):
        if self.protected_from is not None:
            self.await_zero_loss()
            return
        self.expect(self.command("status", self.writer)["protection"] == "asynchronous", "the upgrade changed the mode")
        self.command("link alter", self.writer, "--mode", "sync")
        self.await_zero_loss()
        self.protected_from = len(self.events)

    def lost(self, generation):
        peer = ("--peer-bootstrap-server", getattr(self.p, OTHER[self.writer]))
        peer += ("--peer-command-config", self.keys.operator[1])
        done = self.attempt("lost", self.writer, "--generation", generation, "--records", *peer)
        values = {base64.b64decode(json.loads(line)["value"]).decode() for line in done.stdout.splitlines()}
        say(
            f"lost in generation {generation}: {len(values)} values, exit {done.returncode}", done.stderr[-400:].strip()
        )
        reasons = [line for line in done.stderr.splitlines() if line.startswith("This is not all")]
        self.expect(done.returncode == bool(reasons), f"lost exits {done.returncode} with {reasons}")
        return reasons, values

    # The load

    def start_load(self):
        program = f"{PROGRAMS}/UpgradeLoad.java"
        self.load = subprocess.Popen(
            [
                "java",
                "-Xmx512m",
                "-cp",
                f"{NEW}/lib/slf4j-simple-1.7.36.jar:{JARS}",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
            ]
            + [program, self.p.clients, f"{self.keys.dir}/application.properties"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{self.p.folder}/load.log", "w"),
            text=True,
        )
        Java.started.append(self.load)
        threading.Thread(target=self.gather, daemon=True).start()
        until(lambda: len(self.of("READ")) > 500, "the load runs")

    def gather(self):
        with open(f"{self.p.folder}/events.log", "w", buffering=1) as copy:
            for line in self.load.stdout:
                copy.write(line)
                self.events.append(line.split())
                if self.events[-1][1] in ("FATAL", "ERROR"):
                    say("   client:", line[14:200].strip())

    def of(self, kind, start=0):
        return [event[2:] for event in self.events[start:] if event[1] == kind]

    def order(self, line):
        answers = len(self.of("ANSWER"))
        print(line, file=self.load.stdin, flush=True)
        until(lambda: len(self.of("ANSWER")) > answers, f"an answer to {line}", 150)
        self.expect(self.of("ANSWER")[-1] == ["ok"], f"'{line}' failed: {' '.join(self.of('ANSWER')[-1])}")

    def open(self, name):
        self.order(f"open {name}")

    def commit(self, name):
        self.order(f"commit {name}")

    def read(self, topic):
        return list(self.places(topic, self.writer).values())

    def places(self, topic, cluster):
        settings = {"group.id": "probe", "enable.auto.commit": False, "enable.partition.eof": True, **self.login}
        consumer = Consumer({"bootstrap.servers": getattr(self.p, cluster), **settings})
        consumer.assign([TopicPartition(topic, n, -2) for n in range(TOPICS[topic])])
        values, ended, end = {}, set(), time.monotonic() + 60
        while len(ended) < TOPICS[topic]:
            need(time.monotonic() < end, f"could not read {topic} to its end")
            message = consumer.poll(0.3)
            if message is not None and message.error() is None:
                values[message.partition(), message.offset()] = message.value().decode()
            elif message is not None and message.error().code() == KafkaError._PARTITION_EOF:
                ended.add(message.partition())
        consumer.close()
        return values

    # What the previous release stores

    def furnish(self):
        keys, east = self.keys, self.keys.root["east"]
        for made in east.create_topics([NewTopic(name, n, 3) for name, n in TOPICS.items()]).values():
            made.result(30)
        for user in ("alice", "bob"):
            keys.set_password("east", user, "secret")
            keys.grant("east", user, "TOPIC", "t", "READ", "PREFIXED")
            keys.grant("east", user, "TOPIC", "plain", "READ")
        keys.grant("east", "alice", "TOPIC", "tb", "READ", permission="DENY")
        lib.write(self.p.east, "doomed", ["kept"], **self.login)
        self.start_load()
        idle = ConsumerGroupTopicPartitions("idle", [TopicPartition("plain", 0, 7)])
        east.alter_consumer_group_offsets([idle])["idle"].result(30)
        keys.delete_user("east", "bob")
        keys.revoke("east", "bob")
        self.ready()
        self.fail()
        self.switch()
        east.delete_topics(["doomed"])["doomed"].result(30)
        until(lambda: "doomed" in self.attempt("link deleted-topics", "west").stdout, "a kept copy")

    def stored(self, cluster):
        admin = self.keys.super_user(cluster)  # An old client may wait for good on its old coordinator.
        idle = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("idle")])["idle"]
        exported = [json.loads(line) for line in self.attempt("quarantine export", cluster).stdout.splitlines()]
        events = self.command("history", cluster)["events"]
        for report in (event["report"] for event in events if event["kind"] == "switchover" and event.get("report")):
            del report["lossless"]  # Release 0.5.1 shows it as false.
        return {
            "quarantine": {leaf for r in exported for leaf in fields(r, r["topic"], r["partition"], r["offset"])},
            "history": {leaf for e in events for leaf in fields(e, e["kind"], e.get("generation"))},
            "acls": {(user, acl) for user in ("alice", "bob") for acl in self.keys.grants(cluster, user)},
            "logins": {(user, self.keys.logs_in(cluster, user, "secret")) for user in ("alice", "bob")},
            "offsets": {(at.topic, at.partition, at.offset) for at in idle.result(30).topic_partitions},
        }

    def compare(self, before):
        for cluster, was in before.items():
            for kind, now in self.stored(cluster).items():
                same = was[kind] <= now if kind in ("quarantine", "history") else was[kind] == now
                self.expect(same, f"{kind} on {cluster} changed: {list(was[kind] - now or now - was[kind])[:3]}")
        self.expect("doomed" in self.attempt("link deleted-topics", "west").stdout, "the kept copy is gone")

    def restore(self):
        self.command("link restore-topic", "west", "--topic", "doomed")
        self.expect(self.places("doomed", "west") == {(0, 0): "kept"}, "the kept copy has changed")

    # The verdict

    def judge(self):
        self.order("stop")
        time.sleep(5)
        log = {topic: self.read(topic) for topic in ("plain", "ta", "tb", "long")}
        plain, ta, tb = (set(log[topic]) for topic in ("plain", "ta", "tb"))
        self.none(
            [v for values in log.values() for v, n in collections.Counter(values).items() if n > 1], "stored twice"
        )
        self.none(ta ^ tb, "torn transactions")
        self.none({v for v, *_ in self.of("ABORTED")} & ta, "aborted, but visible")
        self.none(self.of("FATAL") + self.of("NACK"), "fatal errors and failed sends")
        halves = {f"{name}-{half}" for name in "ayz" for half in ("first", "second")}
        self.none(halves - set(log["long"]), "missing from long transactions")
        for n in range(TOPICS["plain"]):
            numbers = [int(v.split("-")[1]) for v in log["plain"] if v.startswith(f"p{n}-")]
            self.expect(numbers == sorted(numbers), f"plain-{n} is out of order")

        places = self.places("plain", self.writer)
        moved = [v for v, n, offset in self.of("ACK") if v in plain and places.get((int(n), int(offset))) != v]
        self.none(moved, "not at their acknowledged offsets")
        told = {v for kind in ("ACK", "COMMITTED") for v, *_ in self.of(kind, self.protected_from)}
        need(len(told) > 1000, "inconclusive: the synchronous link had no load")
        told |= {v for _, v in self.of("READ", self.protected_from)}
        self.none(told - plain - ta, "acknowledged or read on the synchronous link, and gone")

        gone = {v for v, *_ in self.of("ACK") + self.of("COMMITTED")} - plain - ta
        listed = set()
        for failover in self.failovers:
            reasons, values = self.lost(failover["generation"])
            listed |= values
            self.expect(
                not reasons,
                f"lost gives {reasons} for generation {failover['generation']}",
            )
            self.none(failover["lost"][1] - values - plain - ta, "listed as lost at first, but no longer")
        self.none(gone - listed, "acknowledged, gone, and not listed by lost")

        end = time.monotonic() + 60
        while (behind := self.unprocessed(plain, ta)) and time.monotonic() < end:
            time.sleep(3)
        for what, values in behind.items():
            self.none(values, what)
        self.replay(gone)

    def unprocessed(self, plain, ta):
        wrong = {}
        for protocol in ("classic", "consumer"):
            seen = {v for group, v in self.of("READ") if group == f"read-{protocol}"}
            results = collections.Counter(self.read(f"pipe-{protocol}"))
            wrong[f"skipped by read-{protocol}"] = (plain | ta) - seen
            wrong[f"without exactly one result of pipe-{protocol}"] = [v for v in plain if results[v] != 1]
        return {what: values for what, values in wrong.items() if values}

    def replay(self, gone):
        for cluster in OTHER:
            flags = ["--writer", getattr(self.p, self.writer), "--transactions", "committed", "--producers-done"]
            flags += ["--peer-bootstrap-server", getattr(self.p, OTHER[cluster]), "--all"]
            done = self.attempt("quarantine replay", cluster, *flags, "--peer-command-config", self.keys.operator[1])
            say(f"replay from {cluster}: exit {done.returncode}", done.stdout[-900:], done.stderr[-400:])
        log = {topic: collections.Counter(self.read(topic)) for topic in ("plain", "ta", "tb")}
        self.none([v for counts in log.values() for v, n in counts.items() if n > 1], "stored twice by the replay")
        self.none(set(log["ta"]) ^ set(log["tb"]), "torn by the replay")
        self.none(gone - set(log["plain"]) - set(log["ta"]), "not put back by the replay")

    def none(self, values, what):
        self.expect(not values, f"{len(values)} {what}: {sorted(values)[:4]}")


def check():
    lib.TWINLOG = f"{OLD}/bin/twinlog"
    with pair("--secured", brokers=3, rtt_ms=20) as p:
        u = Upgrade(p)
        u.furnish()
        link_id = u.command("link describe", u.writer)["id"]
        for node in nodes(p, "east") + nodes(p, "west"):
            configure(node, {"link.id": link_id}, "twinlog.properties")
        before = {cluster: u.stored(cluster) for cluster in OTHER}
        need(before["east"]["quarantine"], "inconclusive: the first failover lost nothing")
        lib.TWINLOG = f"{NEW}/bin/twinlog"
        plan = os.environ.get("PLAN", "mixed")
        for step in PLANS.get(plan, plan).split(", "):
            say(step)
            getattr(u, step.split()[0])(*step.split()[1:])
            u.expect(not u.is_in_order(), "the link gave up its recovery point beside the previous release")
        if NEW in u.release.values():
            u.expect("upgrade-unfinished" in u.problems(OTHER[u.writer])[1], "check does not warn of the upgrade")

        say("the remaining nodes, and the witness")
        u.open("z")
        for node in [node for node, release in u.release.items() if release == OLD]:
            u.up(*node.split("/"))
        p.act("stop", "witness")
        u.point("lib", NEW)
        p.act("start", "witness")
        until(lambda: "upgrade-unfinished" not in u.problems(OTHER[u.writer])[1], "the upgrade is finished")
        u.ready()
        u.compare(before)
        if u.protected_from is not None:
            until(u.is_in_order, "the order")
        u.switch()
        u.commit("z")
        say("a failover on the new release")
        u.fail()
        say("the link becomes synchronous")
        u.open("y")
        u.protect()
        until(u.is_in_order, "the order")
        u.switch()
        u.commit("y")
        u.fail()
        if u.writer == "east":
            u.switch()
        u.compare(before)
        u.restore()
        u.judge()
        peer = ("--peer-bootstrap-server", p.west, "--peer-command-config", u.keys.operator[1])
        verified = u.attempt("verify", "east", *peer)
        u.expect(verified.returncode == 0, f"verify: {verified.stdout[-400:]} {verified.stderr[-200:]}")
        need(not u.faults, "; ".join(u.faults))
        return f"{len(u.of('ACK'))} records and {len(u.of('COMMITTED'))} commits, over {len(u.failovers)} failovers"


if __name__ == "__main__":
    main(check, mode="async")
