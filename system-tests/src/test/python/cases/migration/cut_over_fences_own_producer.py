"""Two of the destination's own transactional producers are idle, and their connections have closed. They have
nothing to do with the migration, and should go on after the cut-over. The first has the same ID as a producer of the source."""

from confluent_kafka import KafkaException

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


def check():
    with source_and_destination() as (old, new):
        old.topic("orders")
        old.transaction("shop", "orders").commit_transaction(30)
        new.topic("ledger")
        clashing, other = (new.transaction(name, "ledger") for name in ("daily-job", "hourly-job"))
        for own in clashing, other:
            own.commit_transaction(30)
        new.stop()
        new.start()
        new.ready()
        new.begin(old, "--topics", "orders")
        new.cut_over()
        need(not (error := failure(other)), f"a producer whose ID no copy has gets {error}")
        need(not (error := failure(clashing)), f"the producer with the source's ID gets {error}")
        return "both go on"


main(check, known="^the producer with the source's ID gets _?FENCED$")
