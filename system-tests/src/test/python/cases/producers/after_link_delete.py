"""A failover, and then `link delete` since the old region is gone for good. Transactional producers that were idle
must abort and go on. One whose start the failover lost must not get a shorter timeout than it asked for."""

from confluent_kafka import KafkaException, Producer

from lib import QUIET, main, need, pair, read, until
from txns import Txns
from wire import Wire


def run(producer, value):
    try:
        producer.begin_transaction()
        producer.produce("pay", value)
        producer.commit_transaction(60)
        return "committed"
    except KafkaException as e:
        need(not e.args[0].fatal(), f"the idle librdkafka producer died: {e}")
        producer.abort_transaction(60)
        return "aborted"


def check():
    with pair() as p:
        p.topics(pay=1)
        idle = Producer({"bootstrap.servers": p.clients, "transactional.id": "idle", **QUIET})
        idle.init_transactions(60)
        need(run(idle, "before") == "committed", "inconclusive: no first commit")
        until(lambda: read(p.west, "pay") == ["before"], "the commit on the standby")
        java = Txns(p)
        p.lag()
        java.must("early init early transaction.timeout.ms=600000", "late init late")
        p.fail_over()

        need([java.run("early", "pay", "early") for _ in range(2)] == ["aborted", "committed"], "it cannot go on")
        wrong = [] if Wire(p.west, name="early").timeout_ms() >= 600_000 else ["a timeout of 600 s has been shortened"]

        p.command("link delete", p.west)
        if java.run("late", "pay", "late") != "aborted" or java.run("late", "pay", "late") != "committed":
            wrong.append("a producer whose start was lost cannot go on")
        need(not wrong, wrong)
        need(run(idle, "after") == "aborted", "a transaction that may have lost its start has committed")
        need("committed" in (run(idle, "after") for _ in range(2)), "the idle producer cannot go on")
        until(lambda: "after" in read(p.west, "pay"), "the last commit")
        log = read(p.west, "pay")
        need(log == ["before", "early", "late", "after"], f"the log is {log}")
        return "each aborted and went on"


main(check, mode="async")
