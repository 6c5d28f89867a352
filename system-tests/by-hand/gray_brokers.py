"""What slow and frozen brokers of the standby cost the writes, on 2 x 6 brokers. It prints times, so the suite does not run it.

STEPS chooses among: freeze, kill, leader (one broker's line is too narrow), stutter (a third of the brokers, by the sandbox's
fault) and harsh (a third are frozen for 0.7 s of each 0.8). Each lasts LENGTH seconds. CONTROL=1 turns bypassing off.
"""

import asyncio
import os
import re
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from confluent_kafka import Producer

from lib import CONTROL, QUIET, admin, main, need, pair, say, until
from logs import create
from nodes import SPARE, Gateway, advertise, configure, nodes, pids, stuttering
from synchronous import await_zero_loss

STEPS = os.environ.get("STEPS", "freeze,kill,stutter,harsh").split(",")
SECONDS, PARTITIONS, RECORD_BYTES, RECORDS_A_SECOND = int(os.environ.get("LENGTH", 60)), 24, 2000, 20


def owns(pid, port):
    rows = subprocess.run(["grep", "-h", port, "/proc/net/tcp", "/proc/net/tcp6"], capture_output=True, text=True)
    sockets = {f"socket:[{row.split()[9]}]" for row in rows.stdout.splitlines() if row.split()[1].endswith(port)}
    return any(os.path.realpath(file).rpartition("/")[2] in sockets for file in Path(f"/proc/{pid}/fd").iterdir())


class Narrow(Gateway):
    """Gives all that one process fetches through any such gateway 80 kB/s, which is half of its share."""

    pid, free_at = None, 0.0

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)
        port, owned = f":{writer.get_extra_info('peername')[1]:04X}", {}

        async def is_narrow():
            pid = Narrow.pid
            if pid and pid not in owned:
                owned[pid] = await asyncio.to_thread(owns, pid, port)
            return owned.get(pid)

        async def pump(source, sink, limited):
            with suppress(OSError):
                while data := await source.read(8192):
                    if limited and len(data) > 1000 and await is_narrow():
                        Narrow.free_at = max(Narrow.free_at, time.monotonic()) + len(data) / 80_000
                        await asyncio.sleep(Narrow.free_at - time.monotonic())
                    sink.write(data)
            sink.close()

        await asyncio.gather(pump(reader, far_writer, False), pump(far_reader, writer, True))


class Load(threading.Thread):
    """A producer for each partition, so that none waits behind another."""

    def __init__(self, servers):
        super().__init__(daemon=True)
        settings = {"bootstrap.servers": servers, "enable.idempotence": True, **QUIET}
        self.producers, self.writes = [Producer(settings) for _ in range(PARTITIONS)], []
        self.start()

    def run(self):
        while True:
            for index, producer in enumerate(self.producers):
                producer.produce("t", bytes(RECORD_BYTES), partition=index, on_delivery=self.note)
                producer.poll(0)
            time.sleep(1 / RECORDS_A_SECOND)

    def note(self, _, sent):
        self.writes.append((time.monotonic(), sent.partition(), sent.latency()))

    def since(self, began):
        waits = sorted((wait, index) for at, index, wait in list(self.writes) if at > began) or [(0, 0)]
        worst = sorted({index: wait for wait, index in waits}.items(), key=lambda each: -each[1])[:4]
        typical, slow = waits[len(waits) // 2][0], waits[len(waits) * 99 // 100][0]
        return f"{len(waits)} writes, p50 {typical:.2f} s, p99 {slow:.2f}, worst {[(i, round(w, 1)) for i, w in worst]}"


def partitions(p):
    return admin(p.west).list_topics("t", 20).topics["t"].partitions.values()


def is_home(p):
    return all(len(each.isrs) == 3 and each.leader == each.replicas[0] for each in partitions(p))


def degradings(p):
    return [each["summary"] for each in p.command("history", p.east)["events"] if each["kind"] == "degraded"]


def decisions(p):
    log = Path(p.folder, "west/291/node.log").read_text()
    return re.findall(r"(\d\d:\d\d:\d\d).*(is slow|was slow|is fenced).*(broker=.*)", log)


def watch(load, seconds):
    for _ in range(seconds // 10):
        began = time.monotonic()
        time.sleep(10)
        say(load.since(began), f"load {os.getloadavg()[0]:.0f}")


def strike(p, step, load):
    if step == "freeze":
        p.act("pause", "west/203")
        threading.Timer(6, p.act, ("resume", "west/203")).start()
        watch(load, 20)
    elif step == "kill":
        p.act("kill", "west/203")
        watch(load, 10)
        p.act("start", "west/203")
    elif step == "leader":
        Narrow.pid = pids(p, "west")[3]
        watch(load, min(SECONDS, 40))
        need(CONTROL or all(each.leader != 204 for each in partitions(p)), "the slow leader did not yield")
        Narrow.pid = None
    elif step == "stutter":
        for node in (205, 206):
            threading.Thread(target=p.act, args=("stutter", f"west/{node}", "--for", f"{SECONDS}s")).start()
        watch(load, SECONDS)
    else:
        with ExitStack() as faults:
            for node in nodes(p, "west")[4:]:
                faults.enter_context(stuttering(node))
            watch(load, SECONDS)


def check():
    with pair(brokers=6, rtt_ms=60, heap="384m") as p:
        for number, node in enumerate(nodes(p, "east") if "leader" in STEPS else []):
            settings = Path(node["dir"], "server.properties").read_text()
            Narrow(SPARE + 100 + number, int(re.search(r"advertised.listeners=.*PEER\S*?1:(\d+)", settings)[1]))
            advertise(node, f"127.0.0.1:{SPARE + 100 + number}")
        if "leader" in STEPS:
            p.act("stop", "east")
            p.act("start", "east")
        for node in nodes(p, "west") if CONTROL else []:
            configure(node, {"bypass.slow.brokers": "false"}, "twinlog.properties")
        p.brokers = 3
        create(p, "t", {"min.insync.replicas": "2"}, PARTITIONS)
        await_zero_loss(p)
        load = Load(p.east)
        watch(load, 20)
        await_zero_loss(p)
        before = degradings(p)
        for step in STEPS:
            say(step, [(each.id, each.replicas) for each in partitions(p)] if step == "freeze" else "")
            known = len(decisions(p))
            strike(p, step, load)
            until(lambda: is_home(p), "every broker is back, and leads its own", 400)
            say(decisions(p)[known:])
        need(degradings(p) == before, f"the link degraded: {degradings(p)[len(before) :]}")
        return "the link stayed protected, and every broker came back"


main(check)
