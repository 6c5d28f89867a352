"""Only the writer expires remote records, and a deleted topic's copy keeps its remote ones until it is dropped."""

import time

from confluent_kafka import KafkaException

from books import create, settle, values
from lib import admin, main, named, need, pair, until, write
from logs import configure, extent
from nodes import restart
from tiers import FREED, TIERED, await_freed, stored

RECORDS = named("record", 0, 100)
RETENTION_S = 20


def delete(servers, topic):
    client = admin(servers)
    client.delete_topics([topic])[topic].result(60)


def check():
    with pair("--tiered", "--mode", "async") as p:
        create(p, "brief", settings={**TIERED, **FREED, "retention.ms": str(RETENTION_S * 1000)})
        create(p, "kept", settings={**TIERED, **FREED})
        for topic in ("kept", "brief"):
            write(p.east, topic, RECORDS)
            until(lambda: b"record99" in stored(p, "west", topic), "the standby's upload")
            await_freed(p, "west", topic)
        p.lag()
        need(extent(p.east, "brief")[0] == 0, "inconclusive: it expired before the line was cut")
        try:
            configure(p.west, "kept", {"remote.storage.enable": "false", "remote.log.delete.on.disable": "true"})
            need(False, "a client made the standby delete its remote records")
        except KafkaException as refusal:
            need("not the writer" in str(refusal), f"refused with {refusal}")
        until(lambda: extent(p.east, "brief")[0] == 100 and not stored(p, "east", "brief"), "the writer expires it")
        time.sleep(2)  # Four of the standby's looks for expired segments.
        need(values(p.west, "brief") == RECORDS, "the standby expired records by itself")
        p.act("heal", "east")
        until(lambda: extent(p.west, "brief")[0] == 100 and not stored(p, "west", "brief"), "the standby follows")

        p.settle()
        delete(p.east, "kept")
        until(lambda: p.command("link deleted-topics", p.west)["topics"], "the kept copy")
        restart(p, "west")
        p.settle()
        p.command("switchover", p.west)
        p.command("link restore-topic", p.west, "--topic", "kept")
        until(lambda: "kept" in admin(p.east).list_topics(timeout=30).topics, "the restored topic crosses")
        write(p.west, "kept", ["later"])
        until(lambda: b"later" in stored(p, "east", "kept"), "the new standby's upload")
        for cluster in ("west", "east"):
            await_freed(p, cluster, "kept")
            need(values(getattr(p, cluster), "kept") == [*RECORDS, "later"], f"{cluster} lacks restored records")
        settle(p, "east")
        delete(p.west, "kept")
        until(lambda: not stored(p, "west", "kept"), "the inherited segments go with their topic")
        return "the writer alone expired records, and the kept copy had its remote ones"


main(check)
