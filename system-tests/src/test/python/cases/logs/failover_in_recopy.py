"""The writer forgets a deletion in a crash, so the standby copies the log again for its head. The writer dies half-way.
The failover must open the earlier copy, with all that had crossed.
"""

import os
import time

from lib import main, need, pair, read, until, write
from logs import extent, named_in, trim

VALUES = [f"{i}-" + "x" * 100_000 for i in range(400)]


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", VALUES, **{"batch.num.messages": 1})
        trim(p.east, "t", 390)
        until(lambda: extent(p.west, "t") == (390, 400), "the standby has followed the deletion")
        p.command("link alter", p.east, "--throttle", "100000")
        p.settle()
        p.act("kill", "east/101")
        # Kafka writes this file once a minute.
        checkpoint = p.layout["clusters"]["east"]["brokers"][0]["log_dir"] + "/log-start-offset-checkpoint"
        if os.path.exists(checkpoint):
            os.remove(checkpoint)
        p.act("start", "east/101")
        end = time.monotonic() + 60
        while named_in(p, p.west, "recopy") != {"t"}:
            need(time.monotonic() < end, f"the writer holds {extent(p.east, 't')}, and the copy is not made again")
            time.sleep(0.3)
        until(lambda: extent(p.west, "t")[0] == 0, "the copy is emptied")
        p.act("kill", "east")
        need(extent(p.west, "t")[1] < 400, "inconclusive: the new copy was whole already")
        p.command("failover", p.west)
        write(p.west, "t", ["after"])
        need(read(p.west, "t") == VALUES[390:] + ["after"], f"the failover opened {extent(p.west, 't')}")
        return "the earlier copy was put back"


main(check, mode="async")
