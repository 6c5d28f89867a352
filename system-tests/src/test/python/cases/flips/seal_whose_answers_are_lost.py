"""A lossless failover deposes a live writer. From the moment at which the witness seals, its answers no longer reach the standby.
One of the clusters should go on writing."""

import asyncio
import time
from urllib.parse import urlparse

from lib import main, need, pair, until
from nodes import SPARE, Gateway, begin, writers
from synchronous import make_synchronous


class DeafAfterSeal(Gateway):
    sealed = False

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)

        async def ask():
            while data := await reader.read(1 << 16):
                self.sealed |= b"until_age_ms" in data
                far_writer.write(data)

        async def answer():
            while (data := await far_reader.read(1 << 16)) and not self.sealed:
                writer.write(data)
            writer.close()

        await asyncio.gather(ask(), answer(), return_exceptions=True)


def check():
    with pair("--combined", "--mode", "sync") as p:
        line = DeafAfterSeal(SPARE, urlparse(p.layout["clusters"]["west"]["witness_url"]).port)
        p.command("link alter", p.east, "--peer-witness", f"http://127.0.0.1:{SPARE}")
        make_synchronous(p, "never")
        order = begin("failover", "--bootstrap-server", p.west, "--depose-live-writer")
        try:
            until(lambda: line.sealed, "the seal")
            time.sleep(15)
            need(writers(p), "nobody writes")
        finally:
            order.kill()
        return "one cluster writes"


main(check)
