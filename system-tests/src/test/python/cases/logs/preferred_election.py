"""The writer's only broker comes back with a new disk, and the operator orders a preferred election. That gives no word for
a loss, so the standby must keep its records and the group's offset. Nor does turning unclean elections on afterwards.

Kafka leaves such a partition without a leader if it unfences the broker before it hears of the new directory. A proxy
delays that message.
"""

import asyncio

from confluent_kafka import ElectionType

from lib import admin, committed, main, named, need, pair, read, until, write
from logs import commit, extent, state
from logs import configure as configure_topic
from nodes import SPARE, Gateway, acknowledged, checked, configure, nodes
from restores import await_problem
from synchronous import await_zero_loss

ASSIGN_REPLICAS_TO_DIRS = (73).to_bytes(2, "big")


class LateAssignments(Gateway):
    held = True

    async def serve(self, reader, writer):
        class Delayed:
            async def read(self, size):
                data = await reader.read(size)
                while data[4:6] == ASSIGN_REPLICAS_TO_DIRS and LateAssignments.held:
                    await asyncio.sleep(0.1)
                return data

        await super().serve(Delayed(), writer)


def replace_disk(p):
    (controller,), (node,) = p.layout["clusters"]["east"]["controllers"], nodes(p, "east")
    LateAssignments(SPARE, controller["ports"]["CONTROLLER"])
    p.act("stop", "east/101")
    p.act("wipe", "east/101")
    configure(node, {"controller.quorum.voters": f"{controller['id']}@127.0.0.1:{SPARE}"})
    p.act("start", "east/101")
    need(state(p.east, "pay").leader < 0, "inconclusive: the partition got a leader by itself")
    LateAssignments.held = False


def elects_preferred(p):
    client = admin(p.east)
    client.elect_leaders(ElectionType.PREFERRED, None).result(30)
    return state(p.east, "pay").leader >= 0


def check():
    with pair("--mode", "sync") as p:
        p.topics(pay=1)
        write(p.east, "pay", named("pay", 0, 200))
        commit(p.east, "books", "pay", 150)
        await_zero_loss(p)
        until(lambda: committed(p.west, "books", "pay") == 150, "the offset on the standby")
        replace_disk(p)
        until(lambda: elects_preferred(p), "a leader")

        until(lambda: "writer-short" in checked(p.east)[1] or extent(p.west, "pay")[1] < 200, "a comparison", 90)
        kept = read(p.west, "pay")
        need(kept == named("pay", 0, 200), f"the standby has {len(kept)} of 200 acknowledged records")
        await_problem(p.east, "writer-short", "pay-0", "__consumer_offsets")
        need(committed(p.west, "books", "pay") == 150, "the standby has dropped the group's offset")
        configure_topic(p.east, "pay", {"unclean.leader.election.enable": "true"})
        need(not acknowledged(p.east, "pay", 12), "the writer uses the offsets again")
        need(read(p.west, "pay") == kept, "the standby took a setting for a word on an earlier loss")
        return "the standby keeps all 200 records and the group's offset"


main(check)
