"""A line on which the other cluster asks in vain for chosen things."""

import asyncio

from nodes import SPARE, Gateway, advertise, nodes, restart


class Misspelling(Gateway):
    """The other cluster asks in vain for whatever has a hidden name, and cannot read an answer with an untold one."""

    hidden = untold = frozenset()
    only_beside = b""

    async def serve(self, reader, writer):
        async def pump(source, sink, names):
            while data := await source.read(1 << 16):
                for name in names() if self.only_beside in data else ():
                    data = data.replace(name, name.swapcase())
                sink.write(data)

        ends = [writer]
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to)
            ends.append(far_writer)
            ways = (pump(reader, far_writer, lambda: self.hidden), pump(far_reader, writer, lambda: self.untold))
            await next(asyncio.as_completed(ways))
        except OSError:
            pass
        for end in ends:
            end.close()


def before_west(p):
    return before(p, "west")


def before(p, cluster, hidden=frozenset(), only_beside=b"", port=SPARE):
    [broker] = nodes(p, cluster)
    line = Misspelling(port, broker["ports"]["PEER"])
    line.hidden, line.only_beside = hidden, only_beside
    advertise(broker, f"127.0.0.1:{port}")
    restart(p, cluster)
    return line
