"""For cases in which the standby stores a deletion of records, but its word never reaches the writer."""

import signal
import socket
import struct
import time

from deleting import send_signal
from lib import named, until, write
from nodes import metadata_log
from synchronous import Attempt, await_zero_loss, make_synchronous
from wire import Wire, text

TOPIC, CARDS = "cards", named("card", 0, 10)


def fetch(cluster, offset):
    """The error code."""
    body = struct.pack(">iiiibiii", -1, 0, 0, 1 << 20, 0, 0, -1, 1) + text(TOPIC)
    body += struct.pack(">iiiqqii", 1, 0, -1, offset, -1, 1 << 20, 0) + text("")
    return Wire(cluster).error(1, 11, body, 24 + len(TOPIC))


def start(cluster):
    """None if it is withheld."""
    wire, at = Wire(cluster), 18 + len(TOPIC)
    body = struct.pack(">ibi", -1, 0, 1) + text(TOPIC) + struct.pack(">iiq", 1, 0, -2)
    return struct.unpack_from(">q", wire.answer, at + 10)[0] if wire.error(2, 2, body, at) == 0 else None


def order_deletion(p, offset):
    """With a timeout of a second."""
    wire = Wire(p.east)
    wire.socket = socket.create_connection(wire.address, 90)
    body = struct.pack(">i", 1) + text(TOPIC) + struct.pack(">iiqi", 1, 0, offset, 1000)
    Attempt(lambda: wire.error(21, 1, body, 31))


def strand_a_deletion(p, offset):
    """The standby's controller sleeps until the line is cut."""
    controllers = p.layout["clusters"]["west"]["controllers"]
    send_signal(controllers, signal.SIGSTOP)
    order_deletion(p, offset)
    time.sleep(1)
    p.lag()
    p.act("cut", "west", "--to", "east")
    send_signal(controllers, signal.SIGCONT)
    until(lambda: f'"start":{{"offset":{offset}'.encode() in metadata_log(p, "west"), "the standby stores the start")


def prepare(p):
    p.topics(cards=1)
    write(p.east, TOPIC, CARDS)
    await_zero_loss(p)
    make_synchronous(p, "never")
