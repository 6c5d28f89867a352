"""The writer loses the last batches of a Java producer of transaction version 1, whose sends then fail inside its commit.
It must not abort for ever. STOCK=1 runs Kafka without the agent, where it does, and shows what librdkafka makes of such a gap."""

import os

from confluent_kafka import KafkaException, Producer

from files import lose_tail
from lib import QUIET, main, need, pair, read, say, until
from linking import create_topics
from nodes import nodes
from restores import accept_loss
from txns import JAVA_3, Txns

STOCK = bool(os.environ.get("STOCK"))
MOST_ABORTS = 2


def send(producer, value):
    try:
        producer.produce("plain", value)
        return "waits" if producer.flush(30) else "goes on"
    except (KafkaException, SystemError) as fatal:
        return f"died: {fatal.__cause__ or fatal}"


def check():
    with pair(*(["--no-agent"] if STOCK else [])) as p:
        if STOCK:
            p.clients = p.east
        create_topics(p, "pay", "plain")
        txns = Txns(p, jars=JAVA_3)
        txns.must("payer init payer linger.ms=1000")
        plain = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})

        def pay(value):
            txns.must("payer begin", f"payer queue pay {value}")
            if txns.ask("payer commit") == "ok":
                return True
            txns.must("payer abort")
            return False

        for value in ("a", "b", "c", "d"):
            need(pay(value) and send(plain, value) == "goes on", "inconclusive: the first writes failed")
        until(lambda: read(p.east, "pay")[-1:] == ["d"], "the last marker")
        if not STOCK:
            until(lambda: all(read(p.west, topic)[-1:] == ["d"] for topic in ("pay", "plain")), "the standby has all")
        p.act("kill", "east")
        for topic in ("pay", "plain"):
            lose_tail(f"{nodes(p, 'east')[0]['dir']}/data/{topic}-0", 0.55)
        p.act("start", "east")
        if not STOCK:
            accept_loss(p, "pay-0", "plain-0")
        kept = read(p.east, "pay")
        need(kept == ["a", "b"], f"inconclusive: the writer kept {kept}")
        if STOCK:
            say("librdkafka", send(plain, "e"))

        need(not pay("refused"), "inconclusive: no batch was out of order")
        need(any(pay("e") for _ in range(MOST_ABORTS)), f"it has aborted {MOST_ABORTS + 1} times in a row")
        need(pay("f"), "it aborts again")
        for cluster in (p.east,) if STOCK else (p.east, p.west):
            until(lambda: read(cluster, "pay")[-1:] == ["f"], "the last commit")
            need(read(cluster, "pay") == ["a", "b", "e", "f"], f"the log has {read(cluster, 'pay')}")
        return "it went on"


main(check, mode="async")
