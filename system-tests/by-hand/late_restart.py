"""A kept `latest` member has lost its only commit, and gets no record for five minutes. It is restarted, and must get what
was written while it was down. Run it with src/test/python/cases/run."""

import time

from lib import main, missing, named, need, pair, until, write
from polling import Polling, finish


def member(p):
    settings = {"group.protocol": "consumer", "enable.auto.commit": False, "enable.partition.eof": True}
    each = Polling(p.clients, "g", lambda c: c.subscribe(["t"]), **settings)
    until(lambda: each.ended, "its position", 120)
    return each


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        first = member(p)
        write(p.east, "t", named("kept", 0, 10))
        until(lambda: len(first.seen) == 10, "ten records")
        p.settle()
        p.lag()
        first.consumer.commit(asynchronous=False)
        p.fail_over()
        time.sleep(325)
        first.hold()
        first.consumer.close()
        new = named("new", 0, 50)
        write(p.west, "t", new)
        second = member(p)
        finish(p.west, "t", [second.seen])
        need(not missing(new, second.seen), missing(new, second.seen))
        return "nothing skipped"


main(check, known="50 of 50 skipped", mode="async")
