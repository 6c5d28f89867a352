"""After a large link's switchover the new writer answers while the old one's leader epochs have yet to be raised.
The old writer's followers take those batches too, and a failover to it keeps them."""

import os
import struct

from holding import Hold
from lib import main, named, need, pair, read, until, write
from logs import await_ready, identical
from nodes import nodes
from synchronous import make_synchronous
from wire import Wire, text

os.environ["JAVA_TOOL_OPTIONS"] = "-Dtwinlog.large.link.partitions=1"


def band(servers):
    """Of the partition's leader epoch, which comes before two replicas, two in sync and none offline."""
    wire = Wire(servers)
    wire.error(3, 7, struct.pack(">i", 1) + text("orders") + b"\0", 0)
    epoch, replicas, in_sync = struct.unpack(">ii8xi12x", wire.answer[-32:])
    return epoch >> 20 if replicas == in_sync == 2 else None


def check():
    with pair(brokers=2) as p:
        p.topics(orders=1)
        make_synchronous(p, "never")
        write(p.clients, "orders", named("r", 0, 10))
        p.command("switchover", p.west)
        write(p.clients, "orders", named("r", 10, 20))
        await_ready(p.east)

        driver = Hold(p, nodes(p, "west")[0], "io.twinlog.core.flip.LateRaise", "run")
        p.command("switchover", p.east)
        driver.wait()
        write(p.east, "orders", named("r", 20, 30))
        need(band(p.west) == 2, "the old writer has raised its epochs, or has lost its follower")
        driver.release()

        until(lambda: band(p.west) == 4, "the raise")
        write(p.east, "orders", named("r", 30, 40))
        await_ready(p.west)
        identical(p, p.west)
        p.act("kill", "east")
        need(p.command("failover", p.west)["lossless"], "the failover was not lossless")
        write(p.west, "orders", named("r", 40, 50))
        need(read(p.west, "orders") == named("r", 0, 50), "the records differ")
        return "the new writer answered before the raise"


main(check)
