"""The destination's own transactional producer has been quiet for longer than connections.max.idle.ms. It has nothing to do
with the migration, and should go on after the cut-over. Run it with src/test/python/cases/run.
"""

import time

from confluent_kafka import KafkaException

from lib import Short, main
from stock import source_and_destination


def check():
    with source_and_destination(destination={"connections.max.idle.ms": 5000}) as (old, new):
        old.topic("orders")
        new.topic("ledger")
        own = new.transaction("hourly-job", "ledger")
        own.commit_transaction(30)
        new.begin(old, "--topics", "orders")
        time.sleep(12)
        new.cut_over()
        try:
            own.begin_transaction()
            own.produce("ledger", b"paid")
            own.commit_transaction(30)
        except KafkaException as failure:
            raise Short(f"the destination's own producer gets {failure.args[0].name()}") from None
        return "it goes on"


main(check, known="own producer gets _?FENCED")
