"""The line between the clusters is cut, and the writer goes on. New librdkafka members that know both clusters must all
begin to read. Each picks its brokers at random, so there are many: some start at once, and some when the writer has noticed.
One that starts just as the cut is noticed is safe only if neither cluster has named the standby to it yet."""

import struct

from lib import main, need, pair, write
from polling import stranded
from wire import Wire

METADATA, NO_TOPICS = 3, struct.pack(">i", 0)


def brokers_in_first_answer(address):
    client = Wire(address)
    client.connect()
    return struct.unpack_from(">i", client.exchange(METADATA, 1, NO_TOPICS))[0]


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", ["first"])
        p.settle()
        listed = [brokers_in_first_answer(cluster["clients"]) for cluster in p.layout["clusters"].values()]
        need(listed == [1, 1], f"the first answers name {listed} brokers, and the writer has one")
        p.lag()
        late = stranded(p.clients, "t")
        need(not late, f"members {late} have read nothing")
        return "every member reads"


main(check, mode="async")
