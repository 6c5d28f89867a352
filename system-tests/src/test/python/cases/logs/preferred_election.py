"""The writer's only broker comes back with a new disk, and the operator orders a preferred election. That gives no word for
a loss, so the standby must keep its records and the group's offset. Nor does turning unclean elections on afterwards.

Kafka leaves such a partition without a leader if it unfences the broker before it hears of the new directory. A proxy
delays that message.
"""

from emptied import LateAssignments, elect_all
from lib import committed, main, named, need, pair, read, until, write
from logs import commit, extent, state
from logs import configure as configure_topic
from nodes import acknowledged, checked
from restores import await_problem
from synchronous import await_zero_loss


def replace_disk(p):
    p.act("stop", "east/101")
    p.act("wipe", "east/101")
    assignments = LateAssignments(p)
    p.act("start", "east/101")
    need(state(p.east, "pay").leader < 0, "inconclusive: the partition got a leader by itself")
    assignments.held = False


def check():
    with pair("--mode", "sync") as p:
        p.topics(pay=1)
        write(p.east, "pay", named("pay", 0, 200))
        commit(p.east, "books", "pay", 150)
        await_zero_loss(p)
        until(lambda: committed(p.west, "books", "pay") == 150, "the offset on the standby")
        replace_disk(p)
        elect_all(p.east)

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
