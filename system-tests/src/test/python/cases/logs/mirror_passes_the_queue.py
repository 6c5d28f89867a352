"""The writer's only request thread has a long queue of clients' writes, each of which takes long to check. The standby's
fetches and receipts must not wait behind them: a write that was appended before them is acknowledged before most of them."""

import gzip
import select
import struct

from lib import main, need, pair, until
from synchronous import Write, is_stored, make_synchronous
from wire import Wire, crc32c, text

CLIENTS = 40
RECORDS = 400
VALUE_BYTES = 1 << 18


def varint(number):
    rest, encoded = number * 2, b""
    while rest >= 0x80:
        rest, encoded = rest >> 7, encoded + bytes([rest & 0x7F | 0x80])
    return encoded + bytes([rest])


def costly_write(topic):
    """100 MB of zeros, which the broker unpacks to check them."""
    tail = b"\x01" + varint(VALUE_BYTES) + bytes(VALUE_BYTES) + b"\0"
    records = (b"\0\0" + varint(index) + tail for index in range(RECORDS))
    packed = gzip.compress(b"".join(varint(len(record)) + record for record in records))
    checked = struct.pack(">hiqqqhii", 1, RECORDS - 1, -1, -1, -1, -1, -1, RECORDS) + packed
    batch = struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
    body = text(None) + struct.pack(">hii", 1, 60_000, 1) + text(topic) + struct.pack(">iii", 1, 0, len(batch)) + batch
    request = struct.pack(">hhi", 0, 7, 1) + text("wire") + body
    return struct.pack(">i", len(request)) + request


def check():
    with pair("--set", "num.io.threads=1") as p:
        p.command("link alter", p.east, "--exclude-topics", "bulk")
        p.topics(pay=1)
        make_synchronous(p, "never")
        for topic in ("pay", "bulk"):
            need(Write(p.east, topic, b"first").is_acknowledged(60), f"inconclusive: {topic} took no write")
        request = costly_write("bulk")
        clients = [Wire(p.east) for _ in range(CLIENTS)]
        for client in clients:
            client.connect()
        sockets = [client.socket for client in clients]

        p.act("pause", "west/201")
        try:
            held = Write(p.east, "pay", b"held")
            until(lambda: is_stored(p, "pay", b"held"), "the write")
            for socket in sockets:
                socket.sendall(request)
        finally:
            p.act("resume", "west/201")
        need(held.is_acknowledged(120), "the write was never acknowledged")
        answered = len(select.select(sockets, [], [], 0)[0])
        need(answered < CLIENTS, "the receipt waited behind every client")
        return f"the write was acknowledged after {answered} of {CLIENTS} queued requests"


main(check, mode="async")
