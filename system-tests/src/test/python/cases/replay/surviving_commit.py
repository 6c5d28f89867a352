"""The writer loses a commit's marker, which the standby has, behind a cut line. It goes on, and then dies.
`lost` must name only what was written since: the new writer has the transaction whole."""

from pathlib import Path

from confluent_kafka import Producer

from books import come_back, lost, replay
from lib import QUIET, main, named, need, pair, read, until, write
from logs import state

MARKER_BYTES = 78


def check():
    with pair() as p:
        p.topics(t=1)
        payer = Producer({"bootstrap.servers": p.east, "transactional.id": "payer", **QUIET})
        payer.init_transactions(60)
        payer.begin_transaction()
        payer.produce("t", "payment", partition=0)
        payer.commit_transaction(30)
        until(lambda: read(p.west, "t") == ["payment"], "the standby shows the commit")
        p.settle()
        p.lag()
        p.act("kill", "east/101")
        (segment,) = Path(p.layout["clusters"]["east"]["brokers"][0]["log_dir"]).glob("t-0/*.log")
        segment.write_bytes(segment.read_bytes()[:-MARKER_BYTES])
        p.act("start", "east/101")
        until(lambda: state(p.east, "t").leader > 0, "a leader")
        write(p.east, "t", named("new", 0, 5))
        p.fail_over()
        come_back(p, "east")
        need(read(p.west, "t") == ["payment"], "inconclusive: the commit did not survive")
        _, books = lost(p, "west")
        need(books["records"] == 5, f"lost counts {books['records']} records, of which 5 are gone")
        outcome = replay(p, "east", "west", "--all", "--transactions", "committed")
        paid = read(p.west, "t")
        need(paid == ["payment", *named("new", 0, 5)], f"the replay gives {outcome}, and the writer has {paid}")
        return "lost leaves out the commit that survived"


main(check)
