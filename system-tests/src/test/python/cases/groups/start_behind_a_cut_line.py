"""The line between the clusters is cut, and the writer goes on. New librdkafka members that know both clusters must all
begin to read. Each picks its brokers at random, so there are many: some start at once, and some when the writer has noticed."""

import time

from lib import main, need, pair, write
from polling import Polling

MEMBERS = 40
# One that is stranded waits five minutes.
PATIENCE = 60


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", ["first"])
        p.settle()
        p.lag()
        members = []
        for i in range(MEMBERS):
            members.append(
                Polling(p.clients, f"g{i}", lambda c: c.subscribe(["t"]), **{"auto.offset.reset": "earliest"})
            )
            time.sleep(0.1)
        end = time.monotonic() + PATIENCE
        while not all(member.seen for member in members) and time.monotonic() < end:
            time.sleep(0.3)
        stranded = [i for i, member in enumerate(members) if not member.seen]
        need(not stranded, f"members {stranded} have read nothing")
        return "every member reads"


main(check)
