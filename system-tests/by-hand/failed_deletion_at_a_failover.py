"""The standby stores a deletion of records, but its word never reaches the writer, whose request times out. The writer
withholds those records, but forgets that if it dies before it has stored that. It serves them, and dies. The standby cannot
know that, and its lossless failover deletes them. With CONTROL=1 the writer does not restart."""

import os

from deleting import plain_failover
from lib import comes_true, main, need, pair, read, until
from stranded import CARDS, TOPIC, fetch, prepare, strand_a_deletion
from wire import NOT_LEADER


def check():
    with pair() as p:
        prepare(p)
        strand_a_deletion(p, 3)
        until(lambda: fetch(p.east, 0) == NOT_LEADER, "the writer withholds the records")
        if not os.environ.get("CONTROL"):
            p.act("kill", "east/101")
            p.act("start", "east/101")
        served = comes_true(lambda: fetch(p.east, 0) == 0, 70)
        p.act("kill", "east")
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        need(not served or read(p.west, TOPIC) == CARDS, "a failover deleted records that the writer still served")
        return "the failover deleted no record that was still served"


main(check, known="a failover deleted records", race=True)
