"""A synchronous writer dies with commits that have crossed but have no markers, and some coordinators miss the promotion.
The new writer finishes those commits, so the old writer's export must have only the transactions that were open."""

import json
import threading
from pathlib import Path

from books import come_back
from latecomers import IDS, PARTITIONS, begin, kill_at_the_seal
from lib import attempt, main, need, pair, read, until
from nodes import nodes
from synchronous import Attempt, make_synchronous


def shadowed(node, name):
    """How many records of a transactional ID a broker's shadow has."""
    files = Path(node["log_dir"]).glob("__twinlog.*.transactions-*/*.log")
    return sum(file.read_bytes().count(name.encode()) for file in files)


def check():
    with pair(brokers=3) as p:
        p.topics(pay=len(PARTITIONS))
        make_synchronous(p, "never")
        west, driver = nodes(p, "west"), p.west.split(",")[0]
        decided = [f"decided-{name}" for name in IDS]
        producers = {name: begin(p, name) for name in (*decided, *IDS)}
        before = {name: shadowed(west[0], name) for name in decided}
        p.act("cut", "west", "--to", "east")
        for name in decided:
            Attempt(producers[name].commit_transaction)
        until(lambda: all(shadowed(west[0], name) > before[name] for name in decided), "the decisions cross")
        p.act("kill", "east")
        threading.Thread(target=kill_at_the_seal, args=(west[0], west[2]), daemon=True).start()
        said = attempt("failover", "--bootstrap-server", driver, "--json").stdout
        need(json.loads(said).get("lossless"), f"inconclusive: {said[:300]}")
        until(lambda: sorted(read(driver, "pay")) == decided, "the commits are finished", 120)

        come_back(p, "east")
        lines = attempt("quarantine", "export", "--bootstrap-server", p.east).stdout.splitlines()
        aborted = sorted(record["transactional_id"] for record in map(json.loads, lines) if record["before_cut"])
        need(aborted == sorted(IDS * len(PARTITIONS)), f"the export calls aborted: {aborted}")
        return "only the open transactions were exported"


main(check, mode="async")
