"""On a synchronous link nobody is told of a record that the standby lacks, until the link has degraded.
A write that is held back is not stored once its client has hung up, since that client sends it again.
One connection may have hundreds of small writes waiting, and `check` names a producer that allows itself only five."""

import os
import re
import time
from pathlib import Path

from confluent_kafka import Producer

from lib import QUIET, comes_true, expect, main, need, pair, read, until, write
from markers import segment
from nodes import checked
from synchronous import Write, await_zero_loss, high_watermark, is_stored, make_synchronous, protection
from wire import Wire

WIDE = 100


def producer_at_its_limit(p):
    """With idempotence, librdkafka sends five partitions in each round trip."""
    producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, "client.id": "wide", **QUIET})

    def is_named():
        for i in range(3000):
            producer.produce("wide", b"x", partition=i % WIDE)
            producer.poll(0.001)
        return re.search("producers-capped: [^|]*'wide'", checked(p.east)[1])

    p.topics(wide=WIDE)
    expect(comes_true(is_named, 40), "check does not name a producer whose records queue behind its five requests")
    need(producer.flush(60) == 0, "its writes did not end")


def many_small_requests(p):
    client = Wire(p.east)
    client.connect()
    for i in range(500):
        client.send(0, 7, client.write("wide", f"small-{i}".encode(), timeout_ms=120_000))
    expect(comes_true(lambda: is_stored(p, "wide", b"small-499"), 20), "small requests waited for earlier answers")


def hang_up_on_held_writes(p):
    """Three clients each send their writes at once, behind more than may await a receipt. One stays for its answers."""
    p.topics(full=1)
    p.lag()
    fillers = [Write(p.east, "full", b"filler%d" % i + os.urandom(900_000)) for i in range(3)]
    until(lambda: all(is_stored(p, "full", b"filler%d" % i) for i in range(3)), "the fillers in the log")
    clients = {name: Wire(p.east) for name in ("left", "stayed", "unanswered")}
    for name, client in clients.items():
        client.connect()
        # The first has more behind its write than the broker's socket takes in.
        for i in range(3000 if name == "left" else 50):
            acks = 0 if name == "unanswered" else -1
            client.send(0, 7, client.write("full", f"{name}-{i}".encode(), timeout_ms=120_000, acks=acks))
    time.sleep(2)
    need(not is_stored(p, "full", b"stayed-0"), "inconclusive: no write was held back")
    clients["left"].socket.close()
    clients["unanswered"].socket.close()
    time.sleep(2)
    p.act("heal", "east")
    need(all(each.is_acknowledged(60) for each in fillers), "the writes did not go on with the line")
    for name in ("stayed", "unanswered"):
        need(comes_true(lambda name=name: is_stored(p, "full", f"{name}-49".encode())), f"{name} lost its writes")
    need(not is_stored(p, "full", b"left-"), "a write was stored after its client had hung up")
    log = Path(segment(p, "east", "full")).read_bytes()
    need(re.findall(rb"stayed-(\d+)", log) == [b"%d" % i for i in range(50)], "held writes changed their order")


def check():
    with pair() as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        write(p.east, "t", ["first"])

        producer_at_its_limit(p)

        p.lag()
        writes = {acks: Write(p.east, "t", f"acks={acks}", acks) for acks in ("all", "1")}
        until(lambda: all(is_stored(p, "t", f"acks={acks}".encode()) for acks in writes), "both writes in the log")
        for acks, each in writes.items():
            need(not each.is_acknowledged(2), f"a write with acks={acks} was acknowledged behind a cut line")
        need(read(p.east, "t") == ["first"], "a record was read that the standby lacks")
        need(high_watermark(p.east, "t") == 1, "the log's end was shown beyond the standby's")
        many_small_requests(p)

        p.act("heal", "east")
        need(all(each.is_acknowledged(60) for each in writes.values()), "the writes did not go on with the line")
        need(high_watermark(p.west, "t") >= 3, "a write was acknowledged before it had crossed")
        hang_up_on_held_writes(p)

        make_synchronous(p, "1s")
        p.lag()
        need(Write(p.east, "t", "alone").is_acknowledged(30), "the writer did not go on without its standby")
        need(protection(p, p.east) == "degraded", "a write passed its receipt on a link that was not degraded")
        need(read(p.east, "t")[-1] == "alone", "a degraded link's readers still wait")

        p.act("heal", "east")
        await_zero_loss(p)
        need(high_watermark(p.west, "t") == high_watermark(p.east, "t"), "it returned before the standby was level")
        return "writes and reads waited for the standby, and went on once the link had degraded"


main(check, mode="async")
