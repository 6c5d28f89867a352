"""Three brokers a side. The writer's unclean election takes one marker of a commit of each transaction version, and of an abort.
Each producer's next transaction there has the other outcome. RESTORE=1 loses the markers to an accepted restore of the writer
instead, which takes their decisions too. Both clusters must show each transaction whole or not at all, also after a failover.
Run it with src/test/python/cases/run."""

import os

from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG
from lib import admin, comes_true, create_topic, expect, main, need, pair, read, until
from logs import named_in, state
from markers import gather, place
from restores import await_problem
from settling import Payer
from synchronous import await_zero_loss

RESTORE = bool(os.environ.get("RESTORE"))
KINDS = {"commit1": (1, True), "commit2": (2, True), "abort1": (1, False), "abort2": (2, False)}
UNCLEAN = {"unclean.leader.election.enable": "true", "min.insync.replicas": "1"}


def write(p, payer, broker, sequence):
    need(payer.add(payer.name) == 0, f"{payer.name} cannot begin")
    payer.move(p.east.split(",")[broker - 101])
    until(lambda: payer.produce(payer.name, sequence) == 0, f"the record of {payer.name}")
    payer.move(p.east)


def end(payers):
    for payer in payers:
        commits = KINDS[payer.name][1]
        need(payer.finish(commits) == 0, f"{payer.name} cannot end")
        payer.epoch += commits and payer.version == 2
        need(payer.add(payer.topic) == 0, "inconclusive: it was not completed")


def elect(p, payers):
    p.act("stop", "east/103")
    end(payers)
    p.act("stop", "east/102")
    p.act("start", "east/103")
    until(lambda: all(state(p.east, name).leader == 103 for name in KINDS), "the unclean elections", 120)
    for payer in payers:
        write(p, payer, 103, int(payer.version == 1))
        need(payer.finish(not KINDS[payer.name][1]) == 0, f"{payer.name} cannot end its next")
    p.act("start", "east/102")
    return {"commit1": [["r0"], ["r0"]], "commit2": [["r0"], ["r0"]], "abort1": [["r1"], []], "abort2": [["r0"], []]}


def restore(p, payers):
    p.act("backup", "east")
    gather(p.east)
    await_zero_loss(p)
    end(payers)
    p.act("restore", "east")
    p.act("start", "east")
    await_problem(p.east, "writer-restored")
    p.command("link accept-restore", p.east)
    gather(p.east)
    for payer in payers:
        place(p.east, payer.name, 102, 103)
        need(payer.start() == 0, f"{payer.name} cannot start")
        write(p, payer, 102, 0)
        need(payer.finish(True) == 0, f"{payer.name} cannot commit its next")
    return dict.fromkeys(KINDS, [["r0"], []])


def check():
    with pair("--combined", *ONE_LOG, "--set", "auto.leader.rebalance.enable=false", brokers=3) as p:
        client = admin(p.east)
        for name in KINDS:
            create_topic(client, NewTopic(name, 1, replica_assignment=[[102, 103]], config={} if RESTORE else UNCLEAN))
        p.topics(**{f"{name}-whole": 1 for name in KINDS})
        gather(p.east, *(f"{name}-whole" for name in KINDS))
        await_zero_loss(p)
        payers = [Payer(p.east, name, version, f"{name}-whole") for name, (version, _) in KINDS.items()]
        for payer in payers:
            payer.begin()
            write(p, payer, 102, 0)
        due = (restore if RESTORE else elect)(p, payers)

        def compare(cluster):
            def shown():
                return {name: [read(cluster, topic) for topic in (name, f"{name}-whole")] for name in KINDS}

            expect(comes_true(lambda: shown() == due, 20), f"{cluster} shows {shown()}")

        compare(p.east)
        # A restore may have shortened the coordinator's log too, so the history may name transactions that are whole.
        unproven = named_in(p, p.east, "unproven")
        expect(RESTORE or not unproven, f"the history calls {unproven} unproven")
        await_zero_loss(p)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was not lossless")
        compare(p.west)
        return "every transaction is whole"


main(check)
