"""Before the link both clusters issue the same producer ID, and the standby's producer sleeps through `link create`. The
writer's has raised its epoch, as a library does after an error. Both must be able to write after a switchover.
Where the epochs are the same, one's record must not be acknowledged as the other's retry, even once the link is gone."""

import struct

from lib import main, need, pair, until
from settling import links
from wire import OUT_OF_ORDER, Wire, text

OLD_EPOCH = 47


def idempotent(address):
    producer = Wire(address)
    need(producer.coordinate(22, 1, text(None) + struct.pack(">i", 0), 4) == 0, "inconclusive: no producer ID")
    producer.producer_id, producer.epoch = struct.unpack_from(">qh", producer.answer, 6)
    return producer


def answer(producer, partition):
    codes, final = [], (0, OLD_EPOCH, OUT_OF_ORDER)
    until(lambda: codes.append(producer.produce("pay", 0, partition)) or codes[-1] in final, "a final answer")
    return codes[-1]


def check():
    with pair("--no-link") as p:
        busy, idle = idempotent(p.east), idempotent(p.west)
        need(busy.producer_id == idle.producer_id, "inconclusive: the IDs differ")
        idle.socket.close()
        idle.move(p.west)
        links(p, 2, "pay")
        until(lambda: busy.produce("pay", 0, 1) == 0, "the writer's record in its first epoch")
        busy.epoch += 1
        until(lambda: busy.produce("pay", 0) == 0, "the writer's record")
        p.command("switchover", p.west)
        idle.timestamp = busy.timestamp + 1
        need(answer(idle, 1) == OUT_OF_ORDER, "a record is taken for the other producer's retry")
        linked = answer(idle, 0)
        until(lambda: p.command("status", p.east)["promotable"], "the old writer's rejoin")
        p.command("link delete", p.west)
        need(answer(idle, 1) == OUT_OF_ORDER, "without the link, a record is taken for the other producer's retry")
        codes = {"with the link": linked, "without it": answer(idle, 0)}
        need(OUT_OF_ORDER not in codes.values(), f"the idle producer's first record is out of order: {codes}")
        need(not any(codes.values()), f"the idle producer is refused for the other's epoch: {codes}")
        return "both wrote"


main(check, known="refused for the other's epoch")
