"""For cases in which a topic is deleted on a synchronous link."""

import json
import os
import signal
import struct
from pathlib import Path

from lib import admin, attempt, need
from synchronous import Attempt
from wire import Wire, text


class Deletion(Attempt):
    """One request to one broker, which nobody repeats."""

    def __init__(self, broker, topic):
        self.code = None
        wire = Wire(f"127.0.0.1:{broker['ports']['DIRECT']}")
        wire.connect()
        wire.socket.settimeout(90)

        def ask():
            self.code = wire.error(
                20, 3, struct.pack(">i", 1) + text(topic) + struct.pack(">i", 30_000), 10 + len(topic)
            )

        super().__init__(ask)


def send_signal(some_nodes, number=signal.SIGKILL):
    """Sooner than a command starts."""
    for node in some_nodes:
        os.kill(int(Path(node["dir"], "pid").read_text().split()[0]), number)


def topic_names(servers):
    client = admin(servers)
    return set(client.list_topics(timeout=30).topics)


def kept_copies(p, cluster):
    return {kept["topic"]: kept for kept in p.command("link deleted-topics", cluster)["topics"]}


def plain_failover(standby):
    """Its report, or None if it is refused for want of --accept-loss."""
    answer = json.loads(attempt("failover", "--bootstrap-server", standby, "--json").stdout)
    need("lossless" in answer or answer.get("code") == "not-lossless", f"inconclusive: {answer}")
    return answer if "lossless" in answer else None
