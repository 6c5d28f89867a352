"""Link `one` moves to west with open transactions. Their producers end them there, and go on with link `two` before `one` has
rejoined. West dies: `two` fails over losslessly, and `one` with a loss. No repeat of a commit may get a false answer.

`one` moves by a switchover, or with LOSSY=1 by a failover. ORDER=one,two turns the last failovers round.
Run it with src/test/python/cases/run."""

import os

from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG
from lib import admin, create_topic, expect, main, need, pair, read, say, until
from linking import await_ready, link
from misspelling import before_west
from settling import Payer

LOSSY = bool(os.environ.get("LOSSY"))
ORDER = os.environ.get("ORDER", "two,one").split(",")
PAYERS = [(kind, version) for kind in ("paid", "open") for version in (1, 2)]


def command(p, verb, cluster, topic, *more):
    return p.command(verb, cluster, "--link", f"link-{topic}", *more)


def move(p):
    if LOSSY:
        command(p, "link pause", p.east, "one")
        until(lambda: command(p, "status", p.west, "one")["protection"] == "degraded", "a degraded link")
        command(p, "failover", p.west, "one", "--depose-live-writer", "--accept-loss")
    else:
        command(p, "switchover", p.west, "one")


def check():
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        line, client = before_west(p), admin(p.east)
        for topic in ORDER:
            create_topic(client, NewTopic(topic, len(PAYERS), 1))
            link(p, f"link-{topic}", "--topics", topic, "--groups", topic)
            await_ready(p.west, f"link-{topic}")
        command(p, "switchover", p.west, "two")
        await_ready(p.east, "link-two")
        payers = [Payer(p.east, f"{kind}{version}", version, "one", at) for at, (kind, version) in enumerate(PAYERS)]
        for payer in payers:
            payer.begin()
        line.hidden, line.only_beside = {b"link-one"}, b"DescribeSources"
        move(p)
        for payer in payers:
            payer.move(p.west)
            need(payer.finish(not LOSSY) == 0, f"inconclusive: {payer.name} cannot end")
            payer.topic, payer.epoch = "two", payer.epoch + (payer.version == 2 and not LOSSY)
            payer.pay() if payer.name.startswith("paid") else payer.begin()
        until(lambda: command(p, "status", p.east, "two")["protection"] == "zero-loss", "zero loss")

        p.act("kill", "west")
        for topic in ORDER:
            command(p, "failover", p.east, topic, *(["--accept-loss", "--vouch-peer-dead"] if topic == "one" else []))
        for payer in payers:
            is_paid, answer = payer.name.startswith("paid"), payer.repeat(p.east)
            say(payer.name, answer)
            expect(answer != ("abortable" if is_paid else "confirmed"), f"the commit of {payer.name} is {answer}")
            Payer(p.east, payer.name, payer.version, "two", payer.partition).pay().start()
            log = read(p.east, "two", payer.partition)
            expect(len(log) == 1 + is_paid, f"{payer.name} and its successor have committed {log}")
        return "no answer was false"


main(check)
