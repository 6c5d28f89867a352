"""A librdkafka producer commits, sends a record and aborts, while its last transaction is still ending. The abort must succeed.
One that follows a commit with nothing between must still fail, since that commit stands.
Offsets that meet an ending transaction must get no error that ends Java 2.8."""

import struct
import time

from confluent_kafka import KafkaException, Producer

from lib import QUIET, Short, main, need, pair, read, until
from settling import Payer
from synchronous import await_zero_loss
from wire import Wire, text

LOADING, INVALID_TXN_STATE = 14, 48
TRIES = 5


def check():
    with pair("--combined", "--mode", "sync", rtt_ms=200) as p:
        p.topics(t=1)
        await_zero_loss(p)
        producer = Producer({"bootstrap.servers": p.clients, "transactional.id": "app", **QUIET})
        producer.init_transactions(60)
        for _ in range(TRIES):
            producer.begin_transaction()
            producer.produce("t", b"kept", partition=0)
            producer.commit_transaction(60)
            producer.begin_transaction()
            producer.produce("t", b"dropped", partition=0)
            time.sleep(0.04)
            try:
                producer.abort_transaction(60)
            except KafkaException as failure:
                raise Short(f"the producer died of its abort: {failure}") from failure
        need(read(p.east, "t") == ["kept"] * TRIES, "the commits and aborts did not stand")
        wire = Wire(p.east, name="wrong")
        until(lambda: wire.start() == wire.add("t") == wire.end(True) == 0, "a commit")
        need(wire.end(False) == INVALID_TXN_STATE, "a commit was said to be aborted")
        payer = Payer(p.east, "old", 1, "t")
        payer.begin()
        need(payer.finish(False) == 0, "inconclusive: no abort")
        offsets = struct.pack(">i", 1) + text("t") + struct.pack(">iiq", 1, 0, 1) + text("")
        answer = payer.error(28, 1, text("old") + payer.identity() + offsets, 19)
        need(answer in (LOADING, INVALID_TXN_STATE), f"offsets for an ending transaction got error {answer}")
        return "every abort of a new transaction succeeded"


main(check)
