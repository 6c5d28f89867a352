"""A reader leaves an answer in its socket from before a failover until after the rejoin. The answer must not change.

Without TLS Kafka hands the socket the file's own pages, and a plain truncation fills the rest of one with zeros.
"""

import select
import socket
import struct

from lib import main, named, need, pair, until, write
from logs import extent


def ask(server):
    """Sends a Fetch request, version 4, for all of t-0, and waits until the answer begins to arrive."""
    host, port = server.split(":")
    reader = socket.create_connection((host, int(port)))
    request = struct.pack(">hhihiiiibih1siiqi", 1, 4, 1, -1, -1, 0, 1, 1 << 20, 0, 1, 1, b"t", 1, 0, 0, 1 << 20)
    reader.sendall(struct.pack(">i", len(request)) + request)
    need(select.select([reader], [], [], 30)[0], "inconclusive: no answer")
    return reader


def take(reader):
    (size,) = struct.unpack(">i", reader.recv(4, socket.MSG_WAITALL))
    return reader.recv(size, socket.MSG_WAITALL)


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("old", 0, 10))
        until(lambda: extent(p.west, "t")[1] == 10, "the standby has the records")
        p.settle()
        p.lag()
        write(p.east, "t", named("lost", 0, 10))
        sent, stuck = take(ask(p.east)), ask(p.east)
        need(b"lost9" in sent, "inconclusive: the answer lacks the suffix")
        p.act("isolate", "east")
        p.command("failover", p.west, "--depose-live-writer")
        p.act("heal", "east")
        p.command("rejoin", p.east)
        need(take(stuck) == sent, "the answer changed in its socket")
        return "the answer stayed as it was sent"


main(check)
