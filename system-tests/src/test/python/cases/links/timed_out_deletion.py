"""A deletion of records times out behind a cut line. For all that the writer knows the standby has stored it, and a lossless
failover would apply it. So the writer must not serve those records, nor after a restart, and applies the deletion once the line
heals."""

from lib import comes_true, expect, main, need, pair, read, until
from nodes import metadata_log
from stranded import CARDS, TOPIC, fetch, order_deletion, prepare, start
from wire import NOT_LEADER


def check():
    with pair("--combined") as p:
        prepare(p)
        p.lag()
        order_deletion(p, 3)
        need(
            comes_true(lambda: (fetch(p.east, 2), start(p.east)) == (NOT_LEADER, None), 10),
            "the writer serves records that a failover would delete",
        )
        need(fetch(p.east, 3) == 0, "the writer withholds the other records too")
        expect(comes_true(lambda: b"withheld." in metadata_log(p, "east"), 10), "the writer stores nothing")
        p.act("stop", "east")
        p.act("start", "east")
        until(lambda: fetch(p.east, 3) == 0, "the writer serves again", 90)
        need(fetch(p.east, 2) == NOT_LEADER, "after a restart, the writer serves records that a failover would delete")
        p.act("heal", "east")
        until(lambda: start(p.east) == 3, "the writer applies the deletion")
        need(read(p.east, TOPIC) == CARDS[3:], "the writer has other records")
        p.lag()
        order_deletion(p, 5)
        until(lambda: fetch(p.east, 4) == NOT_LEADER, "the writer withholds the next records")
        p.act("heal", "east")
        until(lambda: start(p.east) == 5, "the same leader applies the deletion")
        return "the records were withheld, and then deleted"


main(check)
