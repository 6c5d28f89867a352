"""What a standby's own coordinators hold must not outrank the writer's entries. A producer that was idle there when the link
was made has an ID that the writer issued too. An old writer that loses power loses the marks of its rejoin."""

import glob
import os

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, need, pair, read, until
from settling import Payer, links

VERSIONS = (1, 2)
OLD_EPOCH = 47


def check():
    with pair("--no-link") as p:
        west = admin(p.west)
        create_topic(west, NewTopic("own", 1, 1))
        idle = Payer(p.west, "idle", 1, "own")
        # Kafka closes an idle connection in the same way, and with it goes the only sign of this producer.
        idle.socket.close()
        idle.move(p.west)
        links(p, 4, "pay")
        wrong = [] if idle.add("own") == OLD_EPOCH else ["the standby's idle producer goes on with its old ID"]

        payers = [Payer(p.east, f"payer-{version}", version, "pay", version - 1).pay() for version in VERSIONS]
        until(lambda: read(p.west, "pay", 0) and read(p.west, "pay", 1), "the first commits on the standby")
        logs = glob.glob(f"{p.folder}/east/101/data/__transaction_state-*/*.log")
        synced = {name: os.path.getsize(name) for name in logs}
        p.command("switchover", p.west)
        until(lambda: p.command("status", p.east)["promotable"], "east is promotable")
        p.act("kill", "east")
        need(any(os.path.getsize(name) > size for name, size in synced.items()), "inconclusive: east marked no ID")
        for name, size in synced.items():
            os.truncate(name, size)
        p.act("start", "east")

        for payer in payers:
            payer.move(p.west)
            payer.epoch += payer.version - 1
            payer.partition += 2
            payer.begin()
        until(lambda: attempt("switchover", "--bootstrap-server", p.east).returncode == 0, "the switchover back", 120)
        for payer in payers:
            answer = payer.repeat(p.east)
            wrong += [] if answer == "confirmed" else [f"the commit of {payer.name}'s open transaction is {answer}"]
        need(not wrong, wrong)
        until(lambda: read(p.east, "pay", 2) == read(p.east, "pay", 3) == ["r0"], "the confirmed records")
        return "the writer's entries counted"


main(check, mode="async")
