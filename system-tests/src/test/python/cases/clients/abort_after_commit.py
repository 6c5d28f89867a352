"""A librdkafka producer commits, sends a record and aborts, while its last transaction is still ending. The abort must succeed.
One that follows a commit with nothing between must still fail, since that commit stands."""

import time

from confluent_kafka import KafkaException, Producer

from lib import QUIET, Short, main, need, pair, read, until
from synchronous import await_zero_loss
from wire import Wire

INVALID_TXN_STATE = 48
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
        return "every abort of a new transaction succeeded"


main(check)
