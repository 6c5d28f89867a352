"""The line between two brokers of an old writer breaks under a piece of the quarantine, and delivers it after its retry.
Compaction must not then take the copy that the index names.
Run it with src/test/python/cases/run."""

import os
import re
import socket
import threading
import time
from contextlib import suppress

from books import come_back, create, send, settle, stop_mirroring
from lib import attempt, main, need, pair
from nodes import SPARE, configure, nodes

PARTITIONS, RECORDS = 12, 720
CLEANS_SOON = {"log.roll.ms": 1000, "log.cleaner.backoff.ms": 200, "log.cleaner.min.cleanable.ratio": 0}


def frame(connection):
    size = connection.recv(4, socket.MSG_WAITALL)
    if len(size) < 4:
        raise ConnectionError
    return size + connection.recv(int.from_bytes(size, "big"), socket.MSG_WAITALL)


class Line:
    """Holds back the first piece of one range until the third is sent."""

    def __init__(self):
        self.once, self.third, self.held, self.delivered = threading.Lock(), None, None, False

    def listen(self, server, to):
        while True:
            threading.Thread(target=self.serve, args=(server.accept()[0], to), daemon=True).start()

    def serve(self, near, to):
        with suppress(OSError), near:
            far = socket.create_connection(("127.0.0.1", to))
            while True:
                request = frame(near)
                first = b"__twinlog_quarantine" in request[:400] and re.search(rb"([-0-9a-f]{36})/0", request[:400])
                if first and self.once.acquire(blocking=False):
                    self.held, self.third = (far, request), first[1] + b"/2"
                    return
                if self.third and self.third in request[:400] and not self.delivered:
                    self.deliver(*self.held)
                far.sendall(request)
                near.sendall(frame(far))

    def deliver(self, far, request):
        far.sendall(request)
        frame(far)
        self.delivered = True
        time.sleep(2)  # so that the next piece rolls the segment


def check():
    with pair(brokers=3) as p:
        create(p, "pay", PARTITIONS)
        settle(p, "west")
        stop_mirroring(p, "east")
        send(p.east, "pay", [{"value": os.urandom(50_000), "partition": i % PARTITIONS} for i in range(RECORDS)])
        p.fail_over()
        line = Line()
        for port, node in enumerate(nodes(p, "east"), SPARE):
            server, own = socket.create_server(("127.0.0.1", port)), node["ports"]["INTERNAL"]
            threading.Thread(target=line.listen, args=(server, own), daemon=True).start()
            listeners = re.search("advertised.listeners=(.*)", open(node["dir"] + "/server.properties").read())[1]
            configure(node, {"advertised.listeners": listeners.replace(str(own), str(port)), **CLEANS_SOON})
        come_back(p, "east")
        need(line.delivered, "inconclusive: no piece went to another broker")
        time.sleep(15)  # for the cleaner
        done = attempt("quarantine", "export", "--bootstrap-server", p.east)
        left = len(done.stdout.splitlines())
        need(left == RECORDS, f"the export has {left} of {RECORDS} records: {done.stderr[-200:]}")
        return "the late piece did no harm"


main(check, mode="async")
