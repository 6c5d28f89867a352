"""The old writer deletes a topic behind the cut, and the new one deletes it too. A replay must not write the rest of a
transaction that had written it."""

from books import come_back, create, fail_over, lost, replay, settle, stop_mirroring, transact, values
from lib import admin, main, need, pair, read, until


def check():
    with pair() as p:
        east, west = admin(p.east), admin(p.west)
        for topic in ("debits", "credits"):
            create(p, topic)
        settle(p, "west")
        stop_mirroring(p, "east")
        transact(p.east, "payer", ["debits", "credits"], ["100"])
        until(lambda: read(p.east, "debits") and read(p.east, "credits"), "the commit's markers")
        east.delete_topics(["credits"])["credits"].result(30)
        fail_over(p, "east")
        west.delete_topics(["credits"])["credits"].result(30)
        come_back(p, "east")
        outcome = replay(p, "east", "west", "--transactional-id", "payer")
        need(not values(p.west, "debits"), f"the debit was replayed alone: {outcome}")
        need(outcome == (1, {"not_whole": 1}), f"the replay gives {outcome}")
        need(not lost(p, "west")[1]["complete"], "lost is complete without the credit")
        return "the transaction is left out"


main(check, mode="async")
