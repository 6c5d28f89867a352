"""For cases in which a broker comes back with a new disk, while its controller remembers the old one."""

import asyncio

from confluent_kafka import ElectionType

from lib import admin, until
from nodes import SPARE, Gateway, configure, nodes

ASSIGN_REPLICAS_TO_DIRS = (73).to_bytes(2, "big")


class LateAssignments(Gateway):
    """From the next start of east's broker, its controller hears of no new directory while this is `held`."""

    def __init__(self, p):
        (controller,), (node,) = p.layout["clusters"]["east"]["controllers"], nodes(p, "east")
        self.held = True
        super().__init__(SPARE, controller["ports"]["CONTROLLER"])
        configure(node, {"controller.quorum.voters": f"{controller['id']}@127.0.0.1:{SPARE}"})

    async def serve(self, reader, writer):
        gateway = self

        class Delayed:
            async def read(self, size):
                data = await reader.read(size)
                while data[4:6] == ASSIGN_REPLICAS_TO_DIRS and gateway.held:
                    await asyncio.sleep(0.1)
                return data

        await super().serve(Delayed(), writer)


def elect_all(servers):
    """For a cluster of one broker. The controller's answer names only the partitions that had no leader."""
    client = admin(servers)
    until(lambda: not client.elect_leaders(ElectionType.PREFERRED, None).result(30), "a leader for every partition")


def start_on_new_disk(p):
    """If Kafka unfences east's broker before it hears of the directory, it elects nobody for up to five minutes."""
    p.act("start", "east")
    elect_all(p.east)
