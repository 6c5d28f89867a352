"""A Java producer starts while one region is dead. When that returns, the producer must soon learn of its brokers, and not
only after five minutes: it needs them if the other region dies next. No record may be lost or doubled for that."""

from lib import Java, main, named, need, pair, read, until
from nodes import nodes
from stock import soon
from synchronous import await_zero_loss, high_watermark


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        await_zero_loss(p)
        p.fail_over()
        producer = Java(p, "producer", "Neighbours", p.clients)
        until(lambda: high_watermark(p.west, "t") > 10, "the producer writes", 120)
        p.act("start", "east")
        everyone = str(sorted(node["id"] for cluster in ("east", "west") for node in nodes(p, cluster)))
        need(soon(lambda: producer.lines[-1] == everyone, 60), f"it knows only the brokers {producer.lines[-1]}")
        sent = len(producer.lines)
        until(lambda: high_watermark(p.west, "t") > sent, "it writes on")
        producer.process.kill()
        log = read(p.west, "t")
        need(log == named("", 0, len(log)), "a record is lost, doubled or out of order")
        return "it learned of the returned region"


main(check)
