"""A synchronous writer stores a write and a commit behind a cut line, answers neither, and dies. They go to quarantine, but
`lost` counts none and a replay writes none. What a sink had pre-committed is still replayed on the operator's word."""

from pathlib import Path

from confluent_kafka import KafkaException, Producer

from books import brief, come_back, create, fail_over, lost, replay, stop_mirroring, values
from lib import QUIET, main, need, pair, until
from nodes import nodes
from synchronous import Write, make_synchronous


def is_stored(p, topic, value):
    return any(value in file.read_bytes() for file in Path(nodes(p, "east")[0]["log_dir"]).glob(f"{topic}-0/*.log"))


def precommit(p, name, topic):
    producer = Producer({"bootstrap.servers": p.east, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(topic, name, partition=0)
    need(producer.flush(60) == 0, f"inconclusive: {name} cannot write")
    return producer


def commits(producer):
    try:
        producer.commit_transaction(3)
    except KafkaException:
        return False
    return True


def check():
    with pair("--combined") as p:
        for topic in ("plain", "pay", "results"):
            create(p, topic)
        make_synchronous(p, "never")
        payer, _sink = precommit(p, "payer", "pay"), precommit(p, "sink-0-7", "results")
        stop_mirroring(p, "east")
        write = Write(p.east, "plain", "unanswered")
        until(lambda: is_stored(p, "plain", b"unanswered"), "the write in the log")
        need(not commits(payer) and not write.is_acknowledged(0), "an answer came behind the cut line")
        write.producer.purge()
        failover = fail_over(p, "east")
        need(failover["lossless"], "inconclusive: the failover was not lossless")
        named = [(one["name"], one["kind"]) for one in failover["needs_attention"]]
        need(named == [("sink", "flink-sink")], f"the report names {named}")
        code, report = lost(p, "west")
        need((code, report.get("records")) == (0, 0), f"before the rejoin, lost gives {brief(report)}")

        need(come_back(p, "east")["lossless"], "the rejoin does not say that its suffixes were never acknowledged")
        code, report = lost(p, "west")
        need((code, report["records"], report["unacknowledged"]) == (0, 0, 3), f"lost gives {report}")
        for choice in (["--all", "--transactions", "committed", "--skip-peer"], ["--transactional-id", "payer"]):
            code, sums = replay(p, "east", "west", *choice)
            need(code == 0 and "replayed" not in sums, f"a replay of {choice} gives {sums}")
        outcome = replay(p, "east", "west", "--transactional-id", "sink-0-7", "--transactions", "committed,open")
        logs = [values(p.west, topic) for topic in ("plain", "pay", "results")]
        need(logs == [[], [], ["sink-0-7"]], f"the writer has {logs}, and the sink's replay gave {outcome}")
        return "only the sink's records are written again"


main(check, mode="async")
