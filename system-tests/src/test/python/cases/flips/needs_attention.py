"""A lossy failover's report names the applications that need a hand, and none that comes right by itself."""

from confluent_kafka import Producer

from books import create, fail_over, settle
from lib import QUIET, committed, main, need, pair, until, write
from logs import commit
from polling import Polling


def check():
    with pair("--combined") as p:
        for topic in ("orders", "results", "_schemas"):
            create(p, topic)
        write(p.east, "orders", ["first"])
        commit(p.east, "assigner", "orders", 1)
        earliest = {"auto.offset.reset": "earliest", "auto.commit.interval.ms": 200}
        members = [
            Polling(p.east, group, lambda c: c.subscribe(["orders"]), **earliest, **{"enable.auto.commit": commits})
            for group, commits in (("member", True), ("forgetful", False))
        ]
        until(lambda: all(member.seen for member in members), "both members' first record")
        until(lambda: committed(p.east, "member", "orders") == 1, "the member's commit")
        producers = [
            Producer({"bootstrap.servers": p.east, "transactional.id": n, **QUIET}) for n in ("job-0-7", "till")
        ]
        for producer in producers:
            producer.init_transactions(60)
            producer.begin_transaction()
            producer.produce("results", "open")
            need(producer.flush(60) == 0, "inconclusive: a transaction cannot write")
        settle(p, "west")

        report = fail_over(p, "east")
        named = {one["name"]: one["kind"] for one in report["needs_attention"] if one["action"]}
        expected = {
            "assigner": "assigning-consumer",
            "forgetful": "uncommitted-group",
            "job": "flink-sink",
            "_schemas": "schema-registry",
        }
        need(named == expected and report["not_seen"], f"the report names {named}")
        return "each is named"


main(check, mode="async")
