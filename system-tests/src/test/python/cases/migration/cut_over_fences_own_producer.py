"""Two of the destination's own transactional producers are idle, and their connections have closed. They have
nothing to do with the migration, and should go on after the cut-over. The first has the same ID as a producer of the source.
So has a third without transactions, whose first record in the migrated topic must not pass for a retry of the source's."""

from contextlib import suppress

from confluent_kafka import KafkaException, Producer

from lib import main, need
from stock import source_and_destination


def failure(producer):
    try:
        producer.begin_transaction()
        producer.produce("ledger", b"paid")
        producer.commit_transaction(30)
        return None
    except KafkaException as failed:
        return failed.args[0].name()


def is_acknowledged(producer, topic, value):
    stored = []
    producer.produce(topic, value, partition=0, on_delivery=lambda error, _: stored.append(error is None))
    with suppress(KafkaException, SystemError):  # Either stands for the client's fatal error.
        producer.flush(40)
    return any(stored)


def check():
    with source_and_destination() as (old, new):
        old.topic("orders")
        old.transaction("shop", "orders").commit_transaction(30)
        old.topic("stays")
        for topic in "stays", "orders":  # Each takes the next ID.
            old.write(topic, ["the source's"])
        new.topic("ledger")
        clashing, other = (new.transaction(name, "ledger") for name in ("daily-job", "hourly-job"))
        for own in clashing, other:
            own.commit_transaction(30)
        plain = Producer({**new.login(), "enable.idempotence": True})
        need(is_acknowledged(plain, "ledger", "first"), "inconclusive: no first write")
        new.stop()
        new.start()
        new.ready()
        new.begin(old, "--topics", "orders")
        new.cut_over()
        acknowledged = is_acknowledged(plain, "orders", "own")
        need(not acknowledged or "own" in new.read("orders"), "a record was acknowledged as a retry, and not stored")
        need(not (error := failure(other)), f"a producer whose ID no copy has gets {error}")
        need(not (error := failure(clashing)), f"the producer with the source's ID gets {error}")
        need(acknowledged, "the producer without transactions cannot write")
        return "all go on"


main(check, known="^the producer with the source's ID gets _?FENCED$")
