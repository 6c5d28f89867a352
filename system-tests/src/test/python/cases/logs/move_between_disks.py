"""A throttled move to another disk catches up once, and tells a slow controller of the new disk. Another record is confirmed,
and the broker crashes. At its start Kafka would put the move's short log in the place of the whole one."""

import os
import signal
import struct
import time
from pathlib import Path

from deleting import send_signal
from lib import main, need, pair, read, until, write
from logs import configure
from nodes import nodes
from synchronous import await_zero_loss
from wire import Wire, text

OLD = [f"{i}".ljust(1000) for i in range(50)]


def moved(disk):
    return b"".join(log.read_bytes() for log in disk.glob("pay-0.*-future/*.log"))


def check():
    with pair("--log-dirs", 2) as p:
        p.topics(pay=1)
        write(p.east, "pay", OLD)
        await_zero_loss(p)
        (broker,), controllers = nodes(p, "east"), p.layout["clusters"]["east"]["controllers"]
        # The move's first read uses this up for ten seconds.
        configure(p.east, str(broker["id"]), {"replica.alter.log.dirs.io.max.bytes.per.second": "1"}, "broker")
        time.sleep(1)
        disk = next(disk for disk in Path(broker["dir"]).glob("data*") if not (disk / "pay-0").exists())
        wire = Wire(p.east)
        wire.connect()

        send_signal(controllers, signal.SIGSTOP)
        body = struct.pack(">i", 1) + text(str(disk)) + struct.pack(">i", 1) + text("pay") + struct.pack(">ii", 1, 0)
        need(wire.error(34, 1, body, 21) == 0, "inconclusive: the move was refused")
        until(lambda: moved(disk), "the move's first read")
        time.sleep(1)
        (segment,), behind = disk.glob("pay-0.*-future/*.log"), len(moved(disk))
        need(wire.produce("pay", -1) == 0, "inconclusive: the write failed")
        send_signal([broker])
        send_signal(controllers, signal.SIGCONT)
        p.act("kill", "east/101")
        # On a slow machine the throttle may have let a second read through.
        os.truncate(segment, behind)

        p.act("start", "east/101")
        until(lambda: not list(disk.glob("pay-0.*-future")), "the end of the move")
        kept = b"".join(log.read_bytes() for log in Path(broker["dir"]).glob("data*/pay-0/*.log"))
        need(b"r-1" in kept, "the broker has deleted a confirmed record")
        need(read(p.east, "pay") == [*OLD, "r-1"], "a confirmed record is gone")
        await_zero_loss(p)
        return "the whole log stayed"


main(check)
