"""Link 'logs' has been switched over to west, so west has entries for the producers of 'pay'. These have written their
debits when east dies. One of west's brokers crashes too, and its coordinators miss the failover. Each producer then
writes its credit and commits: that must fail, since the debit is aborted, and the producer must go on."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, Producer

from lib import QUIET, TWINLOG, admin, main, need, pair, read, until
from settling import links

IDS = "ABCDEF"  # One for each partition of the transaction log.


def start(p, name):
    settings = {"bootstrap.servers": p.clients, "transactional.id": name, "transaction.timeout.ms": 300_000}
    producer = Producer({**settings, **QUIET})
    producer.init_transactions(120)
    return producer


def commit(producer, value):
    try:
        producer.produce("pay", value, partition=1)
        producer.commit_transaction(120)
        return True
    except KafkaException as refused:
        need(refused.args[0].txn_requires_abort(), f"{value} got {refused}")
        producer.abort_transaction(120)
        return False


def go_on(producer, name):
    for _ in range(3):
        producer.begin_transaction()
        if commit(producer, f"next-{name}"):
            return


def check():
    # The dead broker stays in the ISRs for longer than the failover waits for a coordinator.
    with pair("--no-link", "--set", "broker.session.timeout.ms=20000", brokers=3) as p:
        threads = ThreadPoolExecutor(len(IDS))
        links(p, 2, "pay", "logs", following="pay")
        producers = list(threads.map(lambda name: start(p, name), IDS))
        until(lambda: p.command("status", p.west, "--link", "logs")["lag_records"] == 0, "logs is in step")
        p.command("switchover", p.west, "--link", "logs")
        for name, producer in zip(IDS, producers):
            producer.begin_transaction()
            producer.produce("pay", f"debit-{name}", partition=0)
        need(all(producer.flush(60) == 0 for producer in producers), "inconclusive: a debit was not written")
        until(lambda: p.command("status", p.west, "--link", "pay")["lag_records"] == 0, "pay is in step")
        logs = admin(p.west).list_topics(timeout=30).topics["__transaction_state"].partitions
        victim = max(log.leader for log in logs.values())
        brokers = p.layout["clusters"]["west"]["brokers"]
        rest = ",".join(f"127.0.0.1:{broker['ports']['DIRECT']}" for broker in brokers if broker["id"] != victim)
        p.act("kill", "east")
        command = [TWINLOG, "failover", "--bootstrap-server", rest, "--link", "pay", "--await-yes"]
        order = subprocess.Popen(
            command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        need(any("Ready" in line for line in order.stdout), "inconclusive: the failover was not ready")
        os.kill(int(open(f"{p.folder}/west/{victim}/pid").read().split()[0]), signal.SIGKILL)
        said = order.communicate("yes\n", timeout=200)[0]
        need(order.returncode == 0, f"inconclusive: the failover said {said[-300:]}")

        done = threads.map(commit, producers, (f"credit-{name}" for name in IDS))
        confirmed = [name for name, committed in zip(IDS, done) if committed]
        need(not confirmed, f"the commits of {confirmed} were confirmed, although the failover took their debits")
        list(threads.map(go_on, producers, IDS))
        due = [f"next-{name}" for name in IDS]
        until(lambda: len(read(rest, "pay", 1)) >= len(due), "each producer's next commit")
        seen = sorted(read(rest, "pay", 0) + read(rest, "pay", 1))
        need(seen == due, f"read-committed readers see {seen}")
        # This waits for every coordinator's note that it has settled.
        p.command("link delete", rest, "--link", "pay")
        return "no commit was confirmed in half"


main(check, mode="async")
