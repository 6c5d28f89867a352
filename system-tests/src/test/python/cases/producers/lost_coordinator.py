"""Two libraries' own faults, which a flip sets off. aiokafka keeps dialling its dead transaction coordinator, and kafkajs numbers
the parts of a send anew when another broker's part fails."""

import os
import subprocess
import threading
from collections import Counter

from confluent_kafka.admin import NewTopic

from lib import PROGRAMS, Java, admin, attempt, create_topic, main, need, pair, read, until

TESTS = os.path.abspath(f"{PROGRAMS}/../../..")
PYTHON = os.path.abspath(f"{TESTS}/../../../.tools/python-clients/bin/python")
PARTITIONS = 6


class Application:
    """One of RunningClientsIT's."""

    def __init__(self, p, name, command, *more):
        client, self.lines = admin(p.east), []
        topics = [NewTopic(f"{name}-{kind}", PARTITIONS, p.brokers) for kind in ("events", "transfers")]
        for topic in topics:
            create_topic(client, topic)
        self.process = process = subprocess.Popen(
            [*command, name, f"bootstrap.servers={p.clients}", *more],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{p.folder}/{name}.log", "w"),
            text=True,
        )
        Java.started.append(process)
        threading.Thread(target=lambda: [self.lines.append(line) for line in process.stdout], daemon=True).start()

    def await_next(self, *events):
        seen = len(self.lines)
        until(lambda: any(event in line for line in self.lines[seen:] for event in events), " or ".join(events), 120)


def check():
    with pair(brokers=2) as p:
        aio = Application(p, "aio", [PYTHON, "-B", f"{TESTS}/python/aiokafka_application.py"])
        js = Application(p, "js", ["node", f"{TESTS}/node/application.js"], "together")

        def work():
            if not any(" failed produce" in line for line in js.lines):
                js.await_next(" sent ", " failed produce")
            aio.await_next(" committed ", " TimeoutError")

        work()
        for cluster in (p.west, p.east):
            until(lambda: attempt("switchover", "--bootstrap-server", cluster).returncode == 0, "a switchover", 120)
            work()
        until(lambda: p.command("status", p.west)["promotable"], "west is promotable", 120)
        p.fail_over()
        work()

        js.process.kill()
        logs = [Counter(read(p.west, "js-events", index)) for index in range(PARTITIONS)]
        twice = sum(count > 1 for log in logs for count in log.values())
        wrong = [f"kafkajs stored {twice} records twice"] if twice else []
        if any(" unknown " in line and "TimeoutError" in line for line in aio.lines):
            wrong.append("aiokafka's transaction stood still for 20 s")
        need(not wrong, "; ".join(wrong))
        return "neither showed"


main(check, known="^(kafkajs stored|aiokafka's transaction stood)", race=True, mode="async")
