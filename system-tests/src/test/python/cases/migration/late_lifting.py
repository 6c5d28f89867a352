"""A request that lifts an earlier fence may reach the source after a later cut-over, which this case stands in for. The
source must then not go on taking records."""

import time

from lib import Short, main, need
from stock import source_and_destination


def check():
    with source_and_destination() as (old, new):
        old.topic("orders")
        new.begin(old)
        new.cut_over()
        old.configure("topic", "orders", "max.message.bytes", "1000000")
        time.sleep(8)
        try:
            old.write("orders", ["stray"])
        except Short:
            return "the source is fenced again"
        need(False, "the source takes records after the cut-over")


main(check, known="the source takes records after the cut-over")
