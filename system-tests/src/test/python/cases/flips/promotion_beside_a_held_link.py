"""Two synchronous links run in opposite directions, and neither degrades. East dies. The link that west writes then waits for
good, in the same coordinator logs. The other must still fail over losslessly, and its group and producer must go on."""

from confluent_kafka import Producer

from coordinators import ONE_LOG, begin
from lib import QUIET, main, need, pair, read, until
from logs import commit
from polling import stored
from settling import links
from synchronous import Write

LINKS = {"pay": "east", "logs": "west"}


def check():
    with pair("--no-link", *ONE_LOG) as p:
        links(p, 1, *LINKS)
        p.command("switchover", p.west, "--link", "logs")
        for name, writer in LINKS.items():
            p.command("link alter", getattr(p, writer), "--link", name, "--mode", "sync", "--degrade-after", "never")

        def are_level():
            asked = [p.command("status", cluster, "--link", name) for name in LINKS for cluster in (p.east, p.west)]
            return all(status["protection"] == "zero-loss" for status in asked)

        until(are_level, "zero loss both ways", 120)
        commit(p.east, "pay", "pay", 1)
        begin(p, "pay").commit_transaction(60)

        p.act("kill", "east")
        report = p.command("failover", p.west, "--link", "pay")
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        need(stored(p.west, "pay", "pay") == 1, "the offset is gone")
        commit(p.west, "pay", "pay", 2)
        payer = Producer({"bootstrap.servers": p.west, "transactional.id": "pay", **QUIET})
        payer.init_transactions(60)
        payer.begin_transaction()
        payer.produce("pay", "again")
        payer.commit_transaction(60)
        until(lambda: read(p.west, "pay") == ["paid", "again"], "both commits")
        need(not Write(p.west, "logs", "held").is_acknowledged(2), "inconclusive: the other link does not wait")
        return "the promotion did not wait for the other link"


main(check, mode="async")
