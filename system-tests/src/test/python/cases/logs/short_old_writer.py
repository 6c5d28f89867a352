"""The writer loses power, and with it records that its readers have had. A lossless failover keeps them all, so the old
writer must tell no reader of a truncation: neither one that ran throughout, nor one that starts at its own offset.
Others fetch without a pause, so that some ask just as its log catches up."""

import struct
import threading

from confluent_kafka import Consumer, TopicPartition

from deleting import plain_failover
from files import lose_tail
from lib import QUIET, comes_true, main, named, need, pair, until, write
from nodes import nodes
from synchronous import await_zero_loss
from wire import Wire, text

FETCHERS, OUT_OF_RANGE = 8, 1


def tail(servers, offset):
    def run():
        consumer = Consumer({**settings, "enable.auto.commit": False, **QUIET})
        consumer.assign([TopicPartition("pay", 0, offset)])
        while True:
            if (message := consumer.poll(0.2)) is not None:
                got.append(message.error().name() if message.error() else message.offset())

    got, settings = [], {"bootstrap.servers": servers, "group.id": "tail", "auto.offset.reset": "error"}
    threading.Thread(target=run, daemon=True).start()
    return got


def fetch_at(servers, offset, stop):
    """Returns the error codes that come."""

    def run():
        wire = Wire(servers, software="apache-kafka-java")
        asked = struct.pack(">iiiibi", -1, 0, 0, 1000, 0, 1) + text("pay") + struct.pack(">iiqi", 1, 0, offset, 1000)
        while not stop.is_set():
            codes.add(wire.error(1, 4, asked, 21))

    codes = set()
    for _ in range(FETCHERS):
        threading.Thread(target=run, daemon=True).start()
    return codes


def check():
    with pair("--combined") as p:
        p.topics(pay=1)
        write(p.east, "pay", named("p", 0, 20), **{"batch.num.messages": 1})
        running = tail(p.east, 0)
        until(lambda: 19 in running, "the reader has all")
        await_zero_loss(p)
        p.act("kill", "east")
        lose_tail(f"{nodes(p, 'east')[0]['log_dir']}/pay-0", 0.5)
        p.act("power-loss", "east")
        need(plain_failover(p.west), "inconclusive: the failover is not lossless")
        write(p.west, "pay", named("p", 20, 30))
        p.act("start", "east")
        late = tail(p.east, 20)
        comes_true(lambda: late and running[20:], 12)
        stop = threading.Event()
        codes = fetch_at(p.east, 20, stop)
        p.command("rejoin", p.east)
        until(lambda: 0 in codes, "a fetch is served")
        stop.set()
        need(OUT_OF_RANGE not in codes, "a reader was out of range while the log caught up")
        need(
            comes_true(lambda: running + late == [*range(30), *range(20, 30)], 30),
            f"nothing was lost, and from offset 20 on the readers got {running[20:]} and {late}",
        )
        return "each reader got each record once"


main(check)
