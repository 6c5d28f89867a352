"""3,000 groups on 3,000 partitions go through a switchover, a switch back and a failover, with one broker a side. Each flip,
with the return of every member, must take under 60 s. A third of the groups commit, a third are static, and a third never
commit. One more holds every partition. The members are single requests. Run it with src/test/python/cases/run."""

import os
import re
import struct
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import BASE, Pair, admin, attempt, main, need, say, twinlog, until, write
from wire import COORDINATOR_BUSY, Wire, text

GROUPS, TOPICS, WIDTH = int(os.environ.get("MEMBERS", 3000)), 300, 10
SESSION_MS, UNKNOWN_MEMBER, MEMBER_ID_REQUIRED = 1_800_000, 25, 79
threads = threading.local()


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def sized(data):
    return struct.pack(">i", len(data)) + data


def ask(servers, api, version, body, at):
    wires = threads.__dict__.setdefault("wires", {})
    wire, end = wires.setdefault(servers, Wire(servers, software="by-hand")), time.monotonic() + 180
    while (code := wire.error(api, version, body, at)) in COORDINATOR_BUSY:
        need(time.monotonic() < end, f"request {api} still gets error {code}")
        time.sleep(0.1)
    return code, wire.answer


class Member:
    def __init__(self, number, topics):
        self.group, self.topics = text(f"group-{number}"), topics
        self.commits, self.instance = number % 3 == 0, text("one" if number % 3 == 1 else None)
        self.held = array([text(topic) + array([struct.pack(">i", i) for i in range(WIDTH)]) for topic in topics])
        self.id, self.generation = "", -1

    def identity(self):
        return self.group + struct.pack(">i", self.generation) + text(self.id) + self.instance

    def join(self, servers):
        subscription = b"\0\0" + array([text(topic) for topic in self.topics]) + sized(b"")
        protocols = text("consumer") + array([text("range") + sized(subscription)])
        code, self.id = MEMBER_ID_REQUIRED, ""
        while code == MEMBER_ID_REQUIRED:
            body = self.group + struct.pack(">ii", SESSION_MS, 300_000) + text(self.id) + self.instance + protocols
            code, answer = ask(servers, 11, 5, body, 4)
            self.generation, at = struct.unpack_from(">i", answer, 6)[0], 10
            for _ in ("protocol", "leader", "member"):
                size = struct.unpack_from(">h", answer, at)[0]
                self.id, at = answer[at + 2 : at + 2 + size].decode(), at + 2 + size
        need(code == 0, f"a join got error {code}")
        assignment = array([text(self.id) + sized(b"\0\0" + self.held + sized(b""))])
        need(ask(servers, 14, 3, self.identity() + assignment, 4)[0] == 0, "a sync failed")
        need(ask(servers, 9, 5, self.group + self.held, -2)[0] == 0, "a fetch of offsets failed")

    def begin(self, servers):
        self.join(servers)
        if self.commits:
            places = array([struct.pack(">iqi", 0, 0, -1) + text("")])
            code, _ = ask(servers, 8, 7, self.identity() + array([text(self.topics[0]) + places]), -2)
            need(code == 0, f"a commit got error {code}")

    def go_on(self, servers):
        """Returns whether it had to join again."""
        codes = [ask(servers, 12, 3, self.identity(), 4)[0] for _ in range(2)]
        need(codes[0] in (0, UNKNOWN_MEMBER), f"a heartbeat got error {codes[0]}")
        if codes[0]:
            self.join(servers)
        return bool(codes[0])


def flips(p):
    east, names = admin(p.east), [f"t{i}" for i in range(TOPICS)]
    for made in east.create_topics([NewTopic(name, WIDTH, 1) for name in names], request_timeout=300).values():
        made.result(300)
    write(p.east, names[-1], ["first"], WIDTH - 1)
    members = [Member(i, [names[i % TOPICS]]) for i in range(GROUPS)] + [Member(3 * GROUPS + 1, names)]
    pool, times = ThreadPoolExecutor(64), {}

    def ready(servers):
        until(lambda: attempt("check", "--bootstrap-server", servers).returncode == 0, "a ready standby", 400)

    ready(p.west)
    began = time.monotonic()
    list(pool.map(lambda member: member.begin(p.east), members))
    say(f"all began in {time.monotonic() - began:.1f} s")
    for verb, servers in [("switchover", p.west), ("switchover", p.east), ("failover", p.west)]:
        ready(servers)
        if verb == "failover":
            p.act("kill", "east")
        began = time.monotonic()
        p.command(verb, servers)
        flipped = time.monotonic() - began
        dismissed = sum(pool.map(lambda member: member.go_on(servers), members))
        times[len(times), verb] = time.monotonic() - began
        say(f"{verb}: {flipped:.1f} s, and {time.monotonic() - began:.1f} s until all were back; {dismissed} dismissed")
        need(verb == "failover" or not dismissed, "a switchover dismissed members")
    lines = [line for log in Path(p.folder).rglob("node.log") for line in log.read_text(errors="replace").splitlines()]
    need(lines, "inconclusive: no broker's output was found")
    faults = [
        line for line in lines if re.search("RecordTooLarge|OutOfMemory|A task of .* failed|interceptor failed", line)
    ]
    need(not faults, faults[:3])
    need(max(times.values()) < 60, f"too slow: {times}")
    return "each flip took under 60 s"


def check():
    with tempfile.TemporaryDirectory(prefix="case-", ignore_cleanup_errors=True) as folder:
        try:
            sizes = (
                "--brokers",
                1,
                "--combined",
                "--heap",
                "3g",
                "--rtt-ms",
                40,
                "--set",
                "group.initial.rebalance.delay.ms=0",
            )
            twinlog("sandbox", "up", "--dir", folder, "--base-port", BASE, *sizes)
            return flips(Pair(folder))
        finally:
            attempt("sandbox", "down", "--dir", folder)


main(check, mode="async")
