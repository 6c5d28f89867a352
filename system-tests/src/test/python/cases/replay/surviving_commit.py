"""The writer loses a commit's marker, which the standby has, behind a cut line. It goes on, and then dies.
`lost`, the export and the rejoin must name only what was written since: the new writer has the transaction whole."""

import json
from pathlib import Path

from confluent_kafka import Producer

from books import come_back, lost, replay, text
from lib import QUIET, attempt, main, named, need, pair, read, until, write
from logs import state

MARKER_BYTES = 78


def pay(payer, topic, value):
    payer.begin_transaction()
    payer.produce(topic, value, partition=0)
    payer.commit_transaction(90)


def check():
    with pair() as p:
        p.topics(t=1, u=1)
        payers = {name: Producer({"bootstrap.servers": p.east, "transactional.id": name, **QUIET}) for name in "tu"}
        for topic, payer in payers.items():
            payer.init_transactions(60)
            pay(payer, topic, "payment")
        until(lambda: read(p.west, "t") == read(p.west, "u") == ["payment"], "the standby shows the commits")
        p.settle()
        p.lag()
        p.act("kill", "east/101")
        for segment in Path(p.layout["clusters"]["east"]["brokers"][0]["log_dir"]).glob("[tu]-0/*.log"):
            segment.write_bytes(segment.read_bytes()[:-MARKER_BYTES])
        p.act("start", "east/101")
        until(lambda: state(p.east, "t").leader > 0, "a leader")
        write(p.east, "t", named("new", 0, 5))
        # In u the next commit's marker takes the payment in. In t it stays open.
        pay(payers["u"], "u", "next")
        until(lambda: read(p.east, "u") == ["payment", "next"], "the next commit's marker")
        p.fail_over()
        aborted = come_back(p, "east")["aborted_transactions"]
        need(not aborted, f"the rejoin's report names a transaction that survived: {aborted}")
        exported = attempt("quarantine", "export", "--bootstrap-server", p.east).stdout.splitlines()
        kept = [text(json.loads(line)["value"]) for line in exported]
        need(sorted(kept) == [*named("new", 0, 5), "next"], f"the export has {kept}")
        need(read(p.west, "t") == ["payment"], "inconclusive: the commit did not survive")
        _, books = lost(p, "west")
        need(books["records"] == 6, f"lost counts {books['records']} records, of which 6 are gone")
        outcome = replay(p, "east", "west", "--all", "--transactions", "committed")
        paid = read(p.west, "t")
        need(paid == ["payment", *named("new", 0, 5)], f"the replay gives {outcome}, and the writer has {paid}")
        until(lambda: read(p.west, "u") == ["payment", "next"], "the replay of the next commit alone")
        return "lost leaves out the commit that survived"


main(check, mode="async")
