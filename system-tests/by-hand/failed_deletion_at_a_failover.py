"""The standby stores a deletion of records, but its word never reaches the writer, whose request times out. The writer goes on
serving those records behind the cut line, and dies. The standby cannot know that, and its lossless failover deletes them."""

import signal
import socket
import struct
import time

from deleting import plain_failover, send_signal
from lib import main, named, need, pair, read, until, write
from nodes import metadata_log
from synchronous import Attempt, await_zero_loss, make_synchronous
from wire import Wire, text

CARDS = named("card", 0, 10)
TIMED_OUT = 7


def check():
    with pair() as p:
        p.topics(cards=1)
        write(p.east, "cards", CARDS)
        await_zero_loss(p)
        make_synchronous(p, "never")
        controllers, wire, codes = p.layout["clusters"]["west"]["controllers"], Wire(p.east), []
        wire.socket = socket.create_connection(wire.address, 90)
        send_signal(controllers, signal.SIGSTOP)
        body = struct.pack(">i", 1) + text("cards") + struct.pack(">iiqi", 1, 0, 3, 30_000)
        Attempt(lambda: codes.append(wire.error(21, 1, body, 31)))
        time.sleep(0.5)
        p.lag()
        p.act("cut", "west", "--to", "east")
        send_signal(controllers, signal.SIGCONT)
        until(lambda: b'"start":{"offset":3' in metadata_log(p, "west"), "the standby stores the start")
        until(lambda: codes == [TIMED_OUT], "the request times out", 90)
        need(read(p.east, "cards") == CARDS, "inconclusive: the writer deleted the records")
        p.act("kill", "east")
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        need(read(p.west, "cards") == CARDS, "a failover deleted records that the writer still served")
        return "the records stay"


main(check, known="a failover deleted records")
