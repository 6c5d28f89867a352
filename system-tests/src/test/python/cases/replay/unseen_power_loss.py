"""The old writer loses power, and every log still reaches its cut. `lost` must not call its list complete.

The failure has also taken the abort marker of a version 1 transaction, whose producer then committed another. The export
must not call the aborted records committed, and a replay must write none of that producer's.
"""

import json
import os

from confluent_kafka import Producer

from books import brief, come_back, create, lost, replay, settle, stop_mirroring, values
from lib import QUIET, attempt, main, need, pair, until
from syncing import SYNCING, lose_only_power


def keep_first_batch(segment):
    with open(segment, "r+b") as log:
        log.truncate(12 + int.from_bytes(log.read(12)[8:], "big"))


def check():
    with pair(*SYNCING) as p:
        for topic in ("declined", "debits", "credits"):
            create(p, topic)
        settle(p, "west")
        stop_mirroring(p, "east")
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "teller", **QUIET})
        producer.init_transactions(60)
        for topics, end in (
            (["declined"], producer.abort_transaction),
            (["debits", "credits"], producer.commit_transaction),
        ):
            producer.begin_transaction()
            for topic in topics:
                producer.produce(topic, "100")
            producer.flush(30)
            end(30)
        until(lambda: values(p.east, "debits") and values(p.east, "credits"), "the commit's markers")
        lose_only_power(p, "east")
        data = p.layout["clusters"]["east"]["brokers"][0]["dir"] + "/data"
        keep_first_batch(f"{data}/declined-0/{0:020}.log")
        os.truncate(f"{data}/credits-0/{0:020}.log", 0)
        p.command("failover", p.west)
        come_back(p, "east")

        wrong = []
        code, report = lost(p, "west")
        if code == 0 or "power failure" not in str(report["unknown"]):
            wrong.append(f"lost exits {code} with {brief(report)}")
        exported = map(json.loads, attempt("quarantine", "export", "--bootstrap-server", p.east).stdout.splitlines())
        outcomes = {record["topic"]: record["transaction"] for record in exported}
        if outcomes != {"declined": "open", "debits": "committed"}:
            wrong.append(f"the export has {outcomes}")
        for choice in ("committed", "committed,open"):
            code, sums = replay(p, "east", "west", "--transactional-id", "teller", "--transactions", choice)
            if code == 0 or "replayed" in sums:
                wrong.append(f"a replay of what is {choice} exits {code} with {sums}")
        need(not wrong, "; ".join(wrong))
        return "the loss of power shows, and tears nothing"


main(check, mode="async")
