"""Transactions of kept IDs hold offsets whose topic or group leaves the link while they are open. Those offsets do not cross,
so after a lossless failover the transactions must not commit. One whose offsets are still the link's must."""

from lib import main, need, pair, read, until, write
from polling import stored
from stock import need_all
from synchronous import await_zero_loss
from txns import Txns

INPUTS = {"stays": "in", "topic-leaves": "gone", "group-leaves": "in"}


def check():
    with pair("--combined") as p:
        p.topics(**{"in": 1, "gone": 1, "out": 1})
        p.command("link alter", p.east, "--keep-transactions", "sink-.*")
        await_zero_loss(p)
        for topic in ("in", "gone"):
            write(p.east, topic, ["a"])
        java = Txns(p)
        for name, topic in INPUTS.items():
            java.must(f"{name} init sink-{name} transaction.timeout.ms=600000", f"{name} begin")
            java.must(f"{name} send out {name}", f"{name} offsets {topic} 1")
        p.command("link alter", p.east, "--exclude-topics", "gone", "--exclude-groups", "group-leaves", "--drop-in-use")
        await_zero_loss(p)
        p.command("link alter", p.east, "--degrade-after", "never")
        await_zero_loss(p)

        p.act("kill", "east")
        dry = p.command("failover", p.west, "--dry-run")
        report = p.command("failover", p.west)
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        committed = [name for name in INPUTS if java.ask(f"{name} commit") == "ok"]
        write(p.west, "out", ["last"])
        until(lambda: "last" in read(p.west, "out"), "every transaction has ended")
        results, aborted = read(p.west, "out"), [len(each["aborted_transactions"]) for each in (dry, report)]
        need_all(
            {
                f"these committed: {committed}": committed == ["stays"],
                f"the results are {results}": results == ["stays", "last"],
                "the kept one lacks its offset": stored(p.west, "stays", "in") == 1,
                f"the dry run and the report name {aborted} as aborted": aborted == [2, 2],
            }
        )
        return "only the transaction whose offsets crossed went on"


main(check)
