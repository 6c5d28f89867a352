"""A pipeline on librdkafka that rests between flips. It takes one step for each line of input, and prints the outcome.

The arguments are the bootstrap servers, the input topic and the output topic.
"""

import logging
import sys
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

LIMIT_S = 30
QUIET_S = 2
MOST_ABORTS = 5
servers, source, sink = sys.argv[1:]


def consumer(group: str) -> Consumer:
    """It commits nothing by itself, since a refused commit would make it forget its coordinator."""
    return Consumer(
        {"bootstrap.servers": servers, "group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    )


class CoordinatorChanges(logging.Handler):
    """When the producer last took up or dropped a transaction coordinator."""

    last = 0.0

    def emit(self, record: logging.LogRecord) -> None:
        if "Transaction coordinator changed" in record.getMessage():
            self.last = time.monotonic()


changes = CoordinatorChanges()
logger = logging.getLogger("producer")
logger.setLevel(logging.DEBUG)
logger.addHandler(changes)
member = consumer("member")
latecomer = consumer("latecomer")
outsider = consumer("outsider")
producer = Producer({"bootstrap.servers": servers, "transactional.id": "pipeline", "debug": "eos", "logger": logger})


def read(reader: Consumer) -> str:
    message = reader.poll(LIMIT_S)
    return "nothing" if message is None else str(message.error() or message.offset())


def start() -> str:
    producer.init_transactions(LIMIT_S)
    latecomer.committed([TopicPartition(source, 0)], LIMIT_S)
    member.subscribe([source])
    first = read(member)
    member.commit(asynchronous=False)
    return first


def assign() -> str:
    latecomer.assign([TopicPartition(source, 0)])
    return read(latecomer)


def ask() -> str:
    """For the member's committed offset, until its coordinator gives it."""
    deadline = time.monotonic() + LIMIT_S
    while True:
        try:
            return str(member.committed([TopicPartition(source, 0)], LIMIT_S)[0].offset)
        except KafkaException:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def transact() -> str:
    """Commits offsets before any write, and says how often it had to abort."""
    for aborts in range(MOST_ABORTS):
        try:
            producer.begin_transaction()
            # As no member, so that only the producer's identity can be refused.
            group = outsider.consumer_group_metadata()
            producer.send_offsets_to_transaction([TopicPartition(source, 0, 1)], group, LIMIT_S)
            producer.produce(sink, "result")
            producer.commit_transaction(LIMIT_S)
            return str(aborts)
        except KafkaException as failure:
            error: KafkaError = failure.args[0]
            if not error.txn_requires_abort():
                raise
            producer.abort_transaction(LIMIT_S)
    return "never commits"


def rest() -> str:
    began = time.monotonic()
    while time.monotonic() - began < LIMIT_S:
        producer.poll(0.1)
        if changes.last > 0 and time.monotonic() - max(began, changes.last) > QUIET_S:
            return "keeps its coordinator"
    return "restless"


STEPS = {step.__name__: step for step in (start, assign, ask, transact, rest)}
for line in sys.stdin:
    try:
        print(STEPS[line.strip()](), flush=True)
    except KafkaException as failure:
        print(failure, flush=True)
