"""The manual's replay for Flink's sink, as it is typed there, after each of a region's two failovers. Producers stand in for
the sink: one transactional ID to a checkpoint, open until that is complete."""

import os
import re

from confluent_kafka import Producer

from books import answer, come_back, create, fail_over, settle, stop_mirroring, transact, values
from lib import QUIET, main, need, pair

MANUAL = os.path.abspath(f"{__file__}/../../../../../../../docs/applications.md")


def precommit(servers, checkpoint):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": f"sink-0-{checkpoint}", **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("payments", f"of-{checkpoint}", partition=0)
    need(producer.flush(60) == 0, "inconclusive: the sink cannot write")
    return producer


def commit(servers, checkpoint):
    transact(servers, f"sink-0-{checkpoint}", ["payments"], [f"of-{checkpoint}"])


def replay_up_to(p, generation, checkpoint):
    with open(MANUAL) as manual:
        typed = re.search(r"twinlog (quarantine replay .*\\\n.*sink-0-.*)", manual.read())[1].replace("\\\n", "")
    typed = re.sub(r"--generation \d+", f"--generation {generation}", typed)
    typed = re.sub(r"sink-0-\S+", ",".join(f"sink-0-{n}" for n in range(21, checkpoint + 1)), typed)
    code, done = answer(
        *typed.replace("east-1:9092", p.east).replace("west-1:9092", p.west).split(), "--producers-done"
    )
    need(code == 0, f"the replay failed: {done}")


def check():
    with pair("--combined") as p:
        create(p, "payments")
        settle(p, "west")
        stop_mirroring(p, "east")
        commit(p.east, 21)
        sinks = [precommit(p.east, checkpoint) for checkpoint in (22, 23)]
        generation = fail_over(p, "east")["generation"]
        # The job restarts from checkpoint 22.
        commit(p.west, 23)
        come_back(p, "east")
        replay_up_to(p, generation, 22)

        settle(p, "east")
        p.command("switchover", p.east)
        settle(p, "west")
        stop_mirroring(p, "east")
        sinks.append(precommit(p.east, 24))
        generation = fail_over(p, "east")["generation"]
        come_back(p, "east")
        replay_up_to(p, generation, 24)
        log = sorted(values(p.west, "payments"))
        need(log == [f"of-{checkpoint}" for checkpoint in range(21, 25)], f"the log has {log}")
        return "each record is there once"


main(check, mode="async")
