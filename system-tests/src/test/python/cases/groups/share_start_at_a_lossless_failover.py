"""A `latest` share group gets its first record, and the writer dies at once. It must be given all that was written since."""

import os
import signal
import time

from confluent_kafka import Producer

from lib import QUIET, Java, main, missing, need, pair, read, write
from nodes import pids
from polling import finish
from synchronous import make_synchronous

QUICK_JOINS = ("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500")


def check():
    with pair(*QUICK_JOINS) as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        producer = Producer({"bootstrap.servers": p.east, "linger.ms": 0, **QUIET})
        writers, first = pids(p, "east"), Java(p, "first", "ShareReader", p.clients, "t")
        end, count = time.monotonic() + 120, 0
        while not first.lines:
            need(time.monotonic() < end, "inconclusive: the group did not begin")
            producer.produce("t", f"r{(count := count + 1)}")
            time.sleep(0.01)
        first.process.kill()
        write(p.east, "t", ["unread"])
        for pid in writers:
            os.kill(pid, signal.SIGKILL)
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        second = Java(p, "second", "ShareReader", p.clients, "t")
        finish(p.west, "t", [second.lines])
        log = [value for value in read(p.west, "t") if value != "end"]
        gone = missing(log[log.index(first.lines[0]) :], first.lines + second.lines)
        need(not gone, gone)
        return "it skipped nothing"


main(check)
