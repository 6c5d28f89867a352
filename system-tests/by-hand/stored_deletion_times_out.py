"""The standby stores a deletion of records, but its word never reaches the writer, whose request times out. A lossless
failover applies that deletion, so the writer must not have served those records since. If the line heals, the writer
applies it too."""

from lib import comes_true, main, need, pair, read, until
from stranded import CARDS, TOPIC, fetch, prepare, start, strand_a_deletion
from wire import NOT_LEADER


def check():
    with pair() as p:
        prepare(p)
        strand_a_deletion(p, 3)
        need(
            comes_true(lambda: (fetch(p.east, 2), start(p.east)) == (NOT_LEADER, None), 10),
            "the writer serves records that a failover would delete",
        )
        need(fetch(p.east, 3) == 0, "the writer withholds the other records too")
        p.act("heal", "east")
        p.act("heal", "west")
        until(lambda: start(p.east) == 3, "the writer applies the deletion")
        need(read(p.east, TOPIC) == CARDS[3:], "the writer has other records")
        return "the records were withheld, and then deleted"


main(check)
