"""The network holds a coordinator's request for markers, and delivers it after its retry, in the middle of the producer's
next transaction. Under transaction version 1 that marker looks like the next transaction's own.
Then a request stalls inside the broker, after its check, and its connection ends. Last, a marker overtakes a verified write."""

import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from holding import Hold
from lib import comes_true, main, need, pair, read, until
from markers import abort_by_hand
from nodes import SPARE, configure, nodes, restart
from settling import Payer
from wire import NOT_LEADER

WRITE_TXN_MARKERS = 27


class Delay:
    """Stands before a broker's inter-broker listener. It can keep one request for markers, and hang up on its sender."""

    def __init__(self, port, to):
        self.to, self.armed, self.kept, self.answered = to, False, None, threading.Event()
        self.last_sender = None
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=[self.server.accept()[0]], daemon=True).start()

    def serve(self, near):
        try:
            with near, socket.create_connection(("127.0.0.1", self.to)) as far, near.makefile("rb") as stream:
                threading.Thread(target=self.answer, args=[far, near], daemon=True).start()
                while size := stream.read(4):
                    request = size + stream.read(struct.unpack(">i", size)[0])
                    has_markers = struct.unpack_from(">h", request, 4)[0] == WRITE_TXN_MARKERS
                    self.last_sender = near if has_markers else self.last_sender
                    if self.armed and has_markers:
                        self.armed, self.kept = False, (far, request)
                        near.shutdown(socket.SHUT_RDWR)
                        self.answered.wait()
                        return
                    far.sendall(request)
                far.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def answer(self, far, near):
        try:
            while data := far.recv(1 << 16):
                if self.kept and self.kept[0] is far:
                    return self.answered.set()
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def deliver(self):
        far, request = self.kept
        far.sendall(request)
        need(self.answered.wait(60), "inconclusive: the late request got no answer")


def overtake_write(p, node):
    payer = Payer(p.east, "overtaken", 1, "pay")
    need(payer.add("pay") == 0, "inconclusive: it cannot begin")
    append = Hold(p, node, "kafka.cluster.Partition", "appendRecordsToLeader", "^(?!.*LocalAppend).*RequestHandler")
    answer = ThreadPoolExecutor().submit(payer.produce, "pay", 0)
    append.wait()
    need(abort_by_hand(p.east, payer, "pay") == 0, "inconclusive: no marker")
    append.release()
    need(answer.result() == NOT_LEADER, f"a write that a marker has overtaken gets the error {answer.result()}")
    payer.pay()
    until(lambda: read(p.east, "pay")[4:] == ["r0"], "its commit")


def check():
    with pair() as p:
        node = nodes(p, "east")[0]
        delay = Delay(SPARE, node["ports"]["INTERNAL"])
        with open(f"{node['dir']}/server.properties") as file:
            advertised = next(line for line in file if line.startswith("advertised.listeners")).split("=")[1].strip()
        configure(node, {"advertised.listeners": advertised.replace(str(delay.to), str(SPARE))})
        restart(p, "east")
        p.topics(pay=1)
        payer = Payer(p.east, "payer", 1, "pay").pay()
        until(lambda: read(p.east, "pay") == ["r0"], "the first commit")

        def write(sequence):
            need(payer.add("pay") == 0, "inconclusive: it cannot begin")
            until(lambda: payer.produce("pay", sequence) == 0, f"record {sequence}")

        write(1)
        delay.armed = True
        need(payer.finish(True) == 0, "inconclusive: it cannot commit")
        until(lambda: delay.kept and read(p.east, "pay") == ["r0", "r1"], "the retry of the request")
        write(2)
        delay.deliver()
        need(payer.finish(False) == 0, "inconclusive: it cannot abort")
        write(3)
        need(payer.finish(True) == 0, "inconclusive: it cannot commit again")
        for cluster in (p.east, p.west):
            until(lambda: "r3" in read(cluster, "pay"), "the last commit")
            log = read(cluster, "pay")
            need(log == ["r0", "r1", "r3"], f"r2 was aborted, and a read-committed consumer gets {log}")

        stalled = Hold(p, node, "kafka.server.KafkaApis", "handleWriteTxnMarkersRequest")
        write(4)
        need(payer.finish(True) == 0, "inconclusive: it cannot commit")
        stalled.wait()
        delay.last_sender.shutdown(socket.SHUT_RDWR)
        is_overtaken = comes_true(lambda: "r4" in read(p.east, "pay"), 5)
        if is_overtaken:
            write(5)
        stalled.release()
        if is_overtaken:
            comes_true(lambda: "r5" in read(p.east, "pay"), 5)
        else:
            write(5)
        need(payer.finish(False) == 0, "inconclusive: it cannot abort")
        log = read(p.east, "pay")
        need(log[3:] == ["r4"], f"r5 was aborted, and a read-committed consumer gets {log}")
        overtake_write(p, node)
        return "the late marker ended nothing"


main(check, mode="async")
