"""A plain pipeline reads a topic of link "a" and writes one of link "b", whose mirror has a backlog when east dies. Every input
that survives must get its result. CONTROL=1 puts both topics in one link."""

import os
import time

from confluent_kafka import Consumer, Producer

from lib import CONTROL, QUIET, attempt, main, missing, named, need, pair, read, until, write
from linking import await_ready, create_topics, link
from polling import stored

GROUP = "a.relay"


def relay(servers, last):
    settings = {"group.id": GROUP, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    consumer = Consumer({"bootstrap.servers": servers, **settings, **QUIET})
    producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, **QUIET})
    consumer.subscribe(["a.in"])
    value, end = None, time.monotonic() + 120
    while value != last:
        need(time.monotonic() < end, f"inconclusive: the pipeline has not read {last}")
        message = consumer.poll(0.3)
        if message and not message.error():
            value = message.value().decode()
            producer.produce("b.out", value)
            need(producer.flush(30) == 0, "inconclusive: a result was not written")
            consumer.commit(message, asynchronous=False)
    consumer.close()


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, "a.in", "b.out")
        links = {"b": ".*"} if CONTROL else {"a": r"a\..*", "b": r"b\..*"}
        for name, pattern in links.items():
            link(p, name, "--topics", pattern, "--groups", pattern)
        orders = named("order", 0, 30)
        write(p.east, "a.in", orders)
        await_ready(p.west, *links)
        relay(p.east, "order9")
        until(lambda: stored(p.west, GROUP, "a.in") == 10, "the commit on the standby")
        p.command("link alter", p.east, "--link", "b", "--throttle", "100000")
        p.command("link pause", p.east, "--link", "b")
        until(lambda: p.command("status", p.west, "--link", "b")["paused"], "the pause")
        write(p.east, "b.out", [os.urandom(50_000).hex() for _ in range(600)])
        p.command("link resume", p.east, "--link", "b")
        relay(p.east, orders[-1])
        # Not a condition, since these commits should never come.
        time.sleep(3)
        p.act("kill", "east")
        done = attempt("failover", "--bootstrap-server", p.west, "--all-links")
        need(done.returncode == 0, f"inconclusive: the failover failed: {done.stdout[-400:]} {done.stderr[-200:]}")
        need(CONTROL or "Link 'b' may be behind" in done.stdout, "the failover does not name the link that is behind")
        need(orders[-1] not in read(p.west, "b.out"), "inconclusive: the backlog had crossed")
        write(p.west, "a.in", ["end"])
        relay(p.west, "end")
        gone = missing(orders, read(p.west, "b.out"))
        need(not gone, f"results: {gone}")
        return "every order has a result"


main(check, known="^results: .* skipped", race=True, mode="async")
