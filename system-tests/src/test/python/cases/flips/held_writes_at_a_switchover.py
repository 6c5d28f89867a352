"""A switchover hands over only once the writes that it holds are acknowledged, even if their receipts are the last to come.

Refused, a write that has crossed would be stored again by a producer without idempotence.
"""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import main, need, pair, read, until, write
from nodes import SPARE, Gateway, advertise, begin, nodes, restart
from synchronous import high_watermark, make_synchronous
from wire import Wire


class ReceiptGate(Gateway):
    """Holds back the standby's receipts while it is shut, and nothing else."""

    shut = threading.Event()

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)

        async def pump(source, sink):
            while data := await source.read(1 << 16):
                while b"SendReceipts" in data and self.shut.is_set():
                    await asyncio.sleep(0.05)
                sink.write(data)
            sink.close()

        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer), return_exceptions=True)


def check():
    with pair() as p:
        [broker] = nodes(p, "east")
        gate = ReceiptGate(SPARE, broker["ports"]["PEER"])
        advertise(broker, f"127.0.0.1:{SPARE}")
        restart(p, "east")
        p.topics(t=1)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])
        p.settle()

        gate.shut.set()
        held = ThreadPoolExecutor().submit(Wire(p.east, epoch=-1).produce, "t", -1, timeout_ms=300_000)
        until(lambda: high_watermark(p.west, "t") == 2, "the write on the standby")
        need(not held.done(), "inconclusive: the write was not held")
        switchover = begin("switchover", "--bootstrap-server", p.west, "--timeout", "60s")
        until(lambda: not p.command("status", p.east)["takes_writes"], "the fence")
        # Not a condition, since the handover should not come.
        time.sleep(3)
        gate.shut.clear()

        need(held.result() == 0, f"a write that had crossed was answered with error {held.result()}")
        need(switchover.wait(120) == 0, f"the switchover failed: {switchover.stdout.read()[-300:]}")
        need(read(p.west, "t") == ["first", "r-1"], "the new writer lacks the write")
        return "the held write was acknowledged before the handover"


main(check, mode="async")
