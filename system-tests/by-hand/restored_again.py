"""The writer is restored from one backup several times, and takes one record in between. Each goes to quarantine.

CONTROL=1 writes another number of records each time. Run it with src/test/python/cases/run."""

import time

from books import settle
from lib import CONTROL, main, named, need, pair, until, write
from logs import exported
from nodes import checked


def check():
    with pair() as p:
        p.topics(a=1)
        write(p.east, "a", named("base", 0, 10))
        settle(p, "west")
        p.act("stop", "east")  # a cold backup
        p.act("backup", "east")
        p.act("start", "east")
        settle(p, "west")
        written = []
        for turn in (1, 2):
            time.sleep(3)
            records = named(f"turn{turn}-", 0, turn if CONTROL else 1)
            write(p.east, "a", records)
            written += records
            settle(p, "west")
            p.act("restore", "east")
            p.act("start", "east")
            until(lambda: "copies-differ" in checked(p.west)[1], "the logs are compared", 90)
            p.command("link accept-restore", p.east)
            settle(p, "west")
        saved = exported(p.west)
        need(set(written) <= set(saved), f"the standby dropped {written}, and its quarantine has {saved}")
        return "all is in quarantine"


main(check, mode="async")
