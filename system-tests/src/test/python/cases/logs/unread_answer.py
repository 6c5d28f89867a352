"""A reader leaves an answer in its socket from before a failover until after the rejoin. The answer must not change.

Without TLS Kafka hands the socket the file's own pages, and a plain truncation fills the rest of one with zeros.
The cut of `t` is in its active segment, and that of `r` in the last block of a rolled one.
"""

import glob
import select
import socket
import struct
import time

from books import send
from lib import main, named, need, pair, until, write
from logs import configure, extent

TOPICS = ("t", "r")
HOUR_MS = 3_600_000


def ask(server, topic):
    """Sends a Fetch request, version 4, for all of a topic, and waits until the answer begins to arrive."""
    host, port = server.split(":")
    reader = socket.create_connection((host, int(port)))
    request = struct.pack(
        ">hhihiiiibih1siiqi", 1, 4, 1, -1, -1, 0, 1, 1 << 20, 0, 1, 1, topic.encode(), 1, 0, 0, 1 << 20
    )
    reader.sendall(struct.pack(">i", len(request)) + request)
    need(select.select([reader], [], [], 30)[0], "inconclusive: no answer")
    return reader


def take(reader):
    (size,) = struct.unpack(">i", reader.recv(4, socket.MSG_WAITALL))
    return reader.recv(size, socket.MSG_WAITALL)


def check():
    with pair() as p:
        p.topics(t=1, r=1)
        # A segment is rolled by its records' own times.
        long_ago = int(time.time() * 1000) - 2 * HOUR_MS
        configure(p.east, "r", {"segment.ms": str(HOUR_MS)})
        for topic in TOPICS:
            send(p.east, topic, [{"value": value, "timestamp": long_ago} for value in named("old", 0, 10)])
            until(lambda: extent(p.west, topic)[1] == 10, "the standby has the records")
        p.settle()
        p.lag()
        for topic in TOPICS:
            send(p.east, topic, [{"value": value, "timestamp": long_ago} for value in named("lost", 0, 10)])
        folder = p.layout["clusters"]["east"]["brokers"][0]["log_dir"] + "/r-0"
        until(lambda: write(p.east, "r", ["later"]) or len(glob.glob(f"{folder}/*.log")) > 1, "a second segment")
        sent = {topic: take(ask(p.east, topic)) for topic in TOPICS}
        stuck = {topic: ask(p.east, topic) for topic in TOPICS}
        need(all(b"lost9" in answer for answer in sent.values()), "inconclusive: an answer lacks the suffix")
        p.act("isolate", "east")
        p.command("failover", p.west, "--depose-live-writer")
        p.act("heal", "east")
        p.command("rejoin", p.east)
        for topic in TOPICS:
            need(take(stuck[topic]) == sent[topic], f"the answer from {topic} changed in its socket")
        return "the answer stayed as it was sent"


main(check, mode="async")
