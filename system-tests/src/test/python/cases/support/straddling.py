"""The links "main" and "cards" on one listener, and running clients of both libraries that use both."""

import re
import threading
import time
from collections import Counter

from confluent_kafka import Consumer, KafkaException, Producer
from confluent_kafka.admin import NewTopic

from ledgers import STREAMS
from lib import JARS, QUIET, Java, admin, comes_true, create_topic, need, say, until
from linking import link

LINKS = ("main", "cards")
PARTITIONS = 3


def make_topics(p, *kinds):
    tool = admin(p.east)
    for name in (f"{each}.{kind}" for each in LINKS for kind in kinds):
        create_topic(tool, NewTopic(name, PARTITIONS, p.brokers))


def follow(p, name, *more, **way):
    return link(
        p, name, "--topics", f"{name}.*", "--groups", f"{name}-.*", "--follow-listener", "CLIENTS", *more, **way
    )


class Clients:
    """Each counter is named LINK:WORK."""

    def __init__(self, p):
        self.settings = {"bootstrap.servers": p.clients, **QUIET}
        self.java = Java(p, "straddler", "Straddler", p.clients, f"{p.folder}/streams", jars=f"{JARS}:{STREAMS}")
        self.done, self.wrong, self.writing = Counter(), [], True
        for work in (self.write, lambda: self.transact("cards"), lambda: self.read("main-rd")):
            threading.Thread(target=self.run, args=[work], daemon=True).start()

    def run(self, work):
        try:
            work()
        except Exception as failure:
            self.wrong.append(f"librdkafka: {failure!r}")

    def write(self):
        producer = Producer({**self.settings, "enable.idempotence": True})

        def delivered(error, record):
            if error:
                self.wrong.append(f"librdkafka's write: {error}")
            self.done[record.topic().replace(".rd", ":rd-written")] += 1

        n = 0
        while self.writing:
            for name in LINKS:
                self.done[f"{name}:rd-sent"] += 1
                producer.produce(f"{name}.rd", str(n // PARTITIONS), partition=n % PARTITIONS, on_delivery=delivered)
            n += 1
            producer.poll(0)
            time.sleep(0.05)
        producer.flush()

    def transact(self, name):
        producer = Producer({**self.settings, "transactional.id": f"{name}-rd"})
        producer.init_transactions()
        while self.writing:
            try:
                producer.begin_transaction()
                producer.produce(f"{name}.misc", "x")
                producer.commit_transaction()
                self.done[f"{name}:rd-committed"] += 1
            except KafkaException as failure:
                need(failure.args[0].txn_requires_abort(), failure)
                producer.abort_transaction()
            time.sleep(0.2)

    def read(self, group):
        # It would end its own session, and read records again, if an outage of its coordinator were to last.
        patient = {"session.timeout.ms": 280_000, "auto.offset.reset": "earliest"}
        consumer = Consumer({**self.settings, **patient, "group.id": group})
        consumer.subscribe([f"{name}.rd" for name in LINKS])
        expected = Counter()
        while True:
            record = consumer.poll(1)
            if record is not None and record.error() is None:
                place = (record.topic(), record.partition())
                need(int(record.value()) == expected[place], f"read {record.value()} for {expected[place]} in {place}")
                expected[place] += 1
                self.done[record.topic().replace(".rd", f":{group}")] += 1

    def ask(self, order):
        def answers():
            return [line[len("answer ") :] for line in self.java.lines if line.startswith("answer ")]

        before = len(answers())
        self.java.tell(order)
        time.sleep(0.02)
        until(lambda: len(answers()) > before, f"an answer to '{order}'", 120)
        return answers()[before]

    def counts(self):
        java = {name: int(n) for name, n in re.findall(r"([\w:-]+)=(\d+)", self.ask("show"))}
        wrong = self.wrong + [line for line in self.java.lines if line.startswith("wrong ")]
        need(not wrong, wrong[:3])
        return Counter({**java, **self.done})

    def go_on(self, when, *links, but=()):
        """Until each client has finished work in those links that began after this call."""
        before = self.counts()
        goals = {f"{name}:{work}": before[f"{name}:{begun}"] + 1 for name in links for work, begun in WORK.items()}
        if "cards" in links:
            goals |= {
                "cards:counted": before["cards:committed"] + 1,
                "cards:rd-committed": before["cards:rd-committed"] + 1,
            }

        def behind():
            now = self.counts()
            return [name for name, goal in goals.items() if now[name] <= goal and not name.endswith(but)]

        need(comes_true(lambda: not behind(), 120), f"{when}, these stand still: {behind()}")
        say("clients go on", when)

    def finish(self):
        """Every record was acknowledged once, and each group has read it once, in order."""
        self.writing = False
        self.ask("stop")

        def unequal():
            now = self.counts()
            pairs = [(f"{name}:{work}", f"{name}:{begun}") for name in LINKS for work, begun in WORK.items()]
            pairs += [("cards:counted", "cards:committed"), ("cards:ended", "main:ended")]
            return {one: (now[one], now[other]) for one, other in pairs if not 0 < now[one] == now[other]}

        need(comes_true(lambda: not unequal(), 120), f"at the end, these differ: {unequal()}")
        return self.counts()


# Each counter, and the one that it must reach.
WORK = {
    "written": "sent",
    "main-classic": "sent",
    "cards-modern": "sent",
    "committed": "committed",
    "rd-written": "rd-sent",
    "main-rd": "rd-sent",
}
