"""For cases that change a node's settings or stand between the clusters."""

import asyncio
import json
import os
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from confluent_kafka import Producer

from lib import BASE, QUIET, TWINLOG, attempt, need

SPARE = BASE + 70  # ports for a case's own servers


def nodes(p, cluster):
    return p.layout["clusters"][cluster]["brokers"]


def configure(node, settings, file="server.properties"):
    """Later lines win. They take effect at the node's next start."""
    with open(f"{node['dir']}/{file}", "a") as out:
        out.writelines(f"{key}={value}\n" for key, value in settings.items())


def metadata_log(p, cluster):
    """As the cluster's first broker has it on disk."""
    logs = Path(nodes(p, cluster)[0]["dir"]).glob("**/__cluster_metadata-0/*.log")
    return b"".join(file.read_bytes() for file in logs)


def advertise(node, peer):
    ports = node["ports"]
    own = ",".join(f"{name}://127.0.0.1:{ports[name]}" for name in ("INTERNAL", "DIRECT", "CLIENTS"))
    configure(node, {"advertised.listeners": f"{own},PEER://{peer}"})


def restart(p, *clusters):
    for cluster in clusters:
        for node in nodes(p, cluster):
            p.act("stop", f"{cluster}/{node['id']}")
            p.act("start", f"{cluster}/{node['id']}")


def link(p, east, west, *more):
    witness = [p.layout["clusters"][name]["witness_url"] for name in ("east", "west")]
    return attempt(
        "link",
        "create",
        "--bootstrap-server",
        p.east,
        "--writer",
        east,
        "--standby",
        west,
        "--witness",
        witness[0],
        "--standby-witness",
        witness[1],
        "--follow-listener",
        "CLIENTS",
        *more,
    )


def checked(cluster, *more):
    """The exit status of `check`, and its problems in one line."""
    done = attempt("check", "--bootstrap-server", cluster, "--json", *more)
    answer = json.loads(done.stdout)
    return done.returncode, " | ".join(
        f"{e['code']}: {e['text']} {e['remedy']}" for e in answer.get("problems", [])
    ) or answer.get("error", "")


def acknowledged(servers, topic, seconds):
    """Sends one record. Its offset in a list, which is empty unless it is acknowledged in time."""
    offsets = []
    producer = Producer({"bootstrap.servers": servers, "message.timeout.ms": seconds * 1000, **QUIET})
    producer.produce(topic, b"x", partition=0, on_delivery=lambda error, sent: error or offsets.append(sent.offset()))
    producer.flush(seconds + 5)
    return offsets


class Writer(threading.Thread):
    """Writes 50 records a second, and notes when each is acknowledged."""

    def __init__(self, servers, topic):
        super().__init__(daemon=True)
        self.producer, self.topic, self.acks = (
            Producer({"bootstrap.servers": servers, "enable.idempotence": True, **QUIET}),
            topic,
            [],
        )
        self.stopped = False
        self.start()

    def stop(self):
        self.stopped = True
        self.join()

    def run(self):
        while not self.stopped:
            self.producer.produce(
                self.topic, b"x", on_delivery=lambda error, _: error or self.acks.append(time.monotonic())
            )
            self.producer.poll(0)
            time.sleep(0.02)

    def gap(self, since):
        times = [since] + [t for t in self.acks if t > since] + [time.monotonic()]
        return round(max(b - a for a, b in zip(times, times[1:])), 1)


class Gateway:
    """Forwards a loopback port. Like a NAT, it forgets a connection that was idle for `idle` seconds, and tells neither end."""

    idle, loop, swallowed = 1e9, None, 0

    def __init__(self, port, to, host="127.0.0.1"):
        if not Gateway.loop:
            Gateway.loop = asyncio.new_event_loop()
            threading.Thread(target=Gateway.loop.run_forever, daemon=True).start()
        self.to, self.ends = to, []
        self.server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self.serve, host, port), Gateway.loop
        ).result()

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)
        self.ends += [writer, far_writer]
        last = time.monotonic()

        async def pump(source, sink):
            nonlocal last
            while True:
                try:
                    data = await source.read(1 << 16)
                except OSError:
                    data = b""
                if time.monotonic() - last > Gateway.idle:
                    Gateway.swallowed += bool(data)
                    return
                last = time.monotonic()
                if not data:
                    return sink.close()
                sink.write(data)

        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    def close(self):
        Gateway.loop.call_soon_threadsafe(lambda: [end.close() for end in (self.server, *self.ends)])


class Log:
    """What a cluster's first broker logs from now on."""

    def __init__(self, p, cluster):
        self.file, self.text = open(f"{nodes(p, cluster)[0]['dir']}/node.log"), ""
        self.file.seek(0, 2)

    def wait_for(self, words, seconds=60):
        end = time.monotonic() + seconds
        while words not in self.text:
            need(time.monotonic() < end, f"inconclusive: not logged within {seconds} s: {words}")
            self.text += self.file.read()
            time.sleep(0.001)


def pids(p, cluster):
    """For a signal that must not wait for a command to start."""
    both = p.layout["clusters"][cluster]
    return [int(open(f"{node['dir']}/pid").read().split()[0]) for node in both["brokers"] + both["controllers"]]


@contextmanager
def stuttering(node, frozen=0.7, awake=0.1):
    """Freezes it again and again, each time too briefly to count as silent."""
    pid, ended = int(Path(node["dir"], "pid").read_text().split()[0]), threading.Event()

    def stutter():
        with suppress(ProcessLookupError):
            while not ended.wait(awake):
                os.kill(pid, signal.SIGSTOP)
                ended.wait(frozen)
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def begin(*args):
    """A command that runs in the background."""
    return subprocess.Popen(
        [TWINLOG, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def writers(p):
    return [name for name in ("east", "west") if p.command("status", getattr(p, name))["takes_writes"]]
