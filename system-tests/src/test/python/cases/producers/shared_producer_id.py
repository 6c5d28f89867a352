"""Before the link both clusters issue the same producer ID, and the standby's producer sleeps through `link create`. The
writer's has raised its epoch, as a library does after an error. Both must be able to write after a switchover."""

import struct

from lib import main, need, pair, until
from settling import links
from wire import Wire, text

OLD_EPOCH = 47


def idempotent(address):
    producer = Wire(address)
    need(producer.coordinate(22, 1, text(None) + struct.pack(">i", 0), 4) == 0, "inconclusive: no producer ID")
    producer.producer_id, producer.epoch = struct.unpack_from(">qh", producer.answer, 6)
    return producer


def check():
    with pair("--no-link") as p:
        busy, idle = idempotent(p.east), idempotent(p.west)
        need(busy.producer_id == idle.producer_id, "inconclusive: the IDs differ")
        idle.socket.close()
        idle.move(p.west)
        links(p, 1, "pay")
        busy.epoch += 1
        until(lambda: busy.produce("pay", 0) == 0, "the writer's record")
        p.command("switchover", p.west)
        codes = []
        until(lambda: codes.append(idle.produce("pay", 0)) or codes[-1] in (0, OLD_EPOCH), "a final answer")
        need(codes[-1] == 0, "the idle producer is refused for the other's epoch")
        return "both wrote"


main(check, known="refused for the other's epoch")
