"""Single requests of a producer, for what a library sends only when its timing is just so."""

import socket
import struct
import time

from lib import until

NOT_LEADER, OUT_OF_ORDER, UNKNOWN_PRODUCER, HUNG_UP = 6, 45, 59, -1
COORDINATOR_BUSY = (14, 15, 16, 51, HUNG_UP)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def text(string):
    return struct.pack(">h", -1) if string is None else struct.pack(">h", len(string)) + string.encode()


def compact(string):
    return bytes([len(string) + 1]) + string.encode()


class Wire:
    """One producer's connection to a cluster of one broker. It dials again after the broker has hung up."""

    def __init__(self, address, producer_id=-1, epoch=0, name=None, software="librdkafka"):
        self.producer_id, self.epoch, self.name, self.software = producer_id, epoch, name, software
        self.timestamp = int(time.time() * 1000)
        self.correlation_id, self.client_id, self.release = 1, "wire", "2.1"
        self.move(address)

    def move(self, address):
        host, port = address.split(",")[0].split(":")
        self.address, self.socket = (host, int(port)), None

    def connect(self):
        self.socket = socket.create_connection(self.address, 30)
        self.exchange(18, 3, b"\0" + compact(self.software) + compact(self.release) + b"\0")

    def send(self, api, version, body):
        request = struct.pack(">hhi", api, version, self.correlation_id) + text(self.client_id) + body
        self.socket.sendall(struct.pack(">i", len(request)) + request)

    def exchange(self, api, version, body):
        self.send(api, version, body)
        stream = self.socket.makefile("rb")
        size = stream.read(4)
        if len(size) < 4:
            raise ConnectionError
        return stream.read(struct.unpack(">i", size)[0])[4:]

    def error(self, api, version, body, at):
        """The error code at that place in the answer, which is kept in `answer`."""
        try:
            if not self.socket:
                self.connect()
            self.answer = self.exchange(api, version, body)
            return struct.unpack_from(">h", self.answer, at)[0]
        except OSError:
            self.socket = None
            return HUNG_UP

    def coordinate(self, *request):
        codes = []
        until(lambda: codes.append(self.error(*request)) or codes[-1] not in COORDINATOR_BUSY, "the coordinator")
        return codes[-1]

    def produce(self, topic, sequence, partition=0, timeout_ms=10_000):
        """One attempt, with the record `r<sequence>`."""
        return self.error(
            0, 7, self.write(topic, f"r{sequence}".encode(), sequence, partition, timeout_ms), 14 + len(topic)
        )

    def write(self, topic, value, sequence=-1, partition=0, timeout_ms=10_000, acks=-1):
        """The body of a produce request of version 7, with one short record."""
        record = b"\0\0\0\x01" + bytes([len(value) * 2]) + value + b"\0"
        header = (16 if self.name else 0, 0, self.timestamp, self.timestamp, self.producer_id, self.epoch, sequence, 1)
        checked = struct.pack(">hiqqqhii", *header) + bytes([len(record) * 2]) + record
        batch = struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
        body = text(self.name) + struct.pack(">hii", acks, timeout_ms, 1) + text(topic)
        return body + struct.pack(">iii", 1, partition, len(batch)) + batch

    def delete_group(self, group):
        return self.error(42, 1, struct.pack(">i", 1) + text(group), 10 + len(group))

    def identity(self):
        return text(self.name) + struct.pack(">qh", self.producer_id, self.epoch)

    def start(self):
        self.error(10, 1, text(self.name) + b"\x01", 4)
        code = self.coordinate(22, 1, text(self.name) + struct.pack(">i", 600_000), 4)
        self.producer_id, self.epoch = struct.unpack_from(">qh", self.answer, 6)
        return code

    def add(self, topic, partition=0):
        body = self.identity() + struct.pack(">i", 1) + text(topic) + struct.pack(">ii", 1, partition)
        return self.coordinate(24, 1, body, 18 + len(topic))

    def end(self, commit):
        return self.coordinate(26, 2, self.identity() + bytes([commit]), 4)

    def timeout_ms(self):
        """The transaction timeout that the coordinator has for this name."""
        self.coordinate(65, 0, b"\0\x02" + compact(self.name) + b"\0", 6)
        state = 9 + len(self.name)
        return struct.unpack_from(">i", self.answer, state + self.answer[state])[0]

    def end_version_2(self, commit):
        """A commit keeps the old epoch, as for a producer that never gets the answer. An abort takes the next identity."""
        name = compact(self.name)
        code = self.coordinate(26, 5, b"\0" + name + struct.pack(">qh?b", self.producer_id, self.epoch, commit, 0), 5)
        if code == 0 and not commit:
            self.producer_id, self.epoch = struct.unpack_from(">qh", self.answer, 7)
        return code
