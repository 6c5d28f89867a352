"""A leader dies with a librdkafka producer's first batch unanswered, and the thread that has the batch stalls in the
application's log callback. The second batch reaches the new leader first. No record may be reported as delivered and be in no log.

STALL_S is the stall, 3 by default. STOCK=1 runs Kafka without the agent, which loses the record at any stall. With the agent that
takes over 5 s. Run it with src/test/python/cases/run.
"""

import ctypes as c
import os
import re
import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, need, pair, read, say, until, write

STOCK = bool(os.environ.get("STOCK"))
STALL_S = float(os.environ.get("STALL_S", 3))
COPY = 2


class Producer:
    """Python's own binding queues the log, so its callback could not stall that thread."""

    def __init__(self, servers):
        self.rd = rd = c.CDLL(re.search(r"/\S*/librdkafka\S*", Path("/proc/self/maps").read_text())[0])
        for function in (rd.rd_kafka_conf_new, rd.rd_kafka_new, rd.rd_kafka_topic_new):
            function.restype = c.POINTER(c.c_char)
        self.errors, self.lines, self.stalled = [], [], False
        self.log = c.CFUNCTYPE(None, c.c_void_p, c.c_int, c.c_char_p, c.c_char_p)(self.logged)
        self.report = c.CFUNCTYPE(None, c.c_void_p, c.POINTER(c.c_int), c.c_void_p)(
            lambda _, message, __: self.errors.append(message[0])
        )
        conf, why = rd.rd_kafka_conf_new(), (c.create_string_buffer(200), c.c_size_t(200))
        for key, value in {
            "bootstrap.servers": servers,
            "enable.idempotence": "true",
            "debug": "msg,topic",
            "topic.metadata.refresh.interval.ms": "500",
            "enable.sparse.connections": "false",
        }.items():
            need(rd.rd_kafka_conf_set(conf, key.encode(), value.encode(), *why) == 0, f"inconclusive: {key}")
        rd.rd_kafka_conf_set_log_cb(conf, self.log)
        rd.rd_kafka_conf_set_dr_msg_cb(conf, self.report)
        self.client = rd.rd_kafka_new(0, conf, *why)
        self.topic = rd.rd_kafka_topic_new(self.client, b"t", None)

    def logged(self, _client, _level, _facility, line):
        self.lines.append(line.decode())
        if b"encountered error" in line and not self.stalled:
            self.stalled = True
            say(line.decode())
            time.sleep(STALL_S)

    def has_leader(self, broker):
        return any(re.search(rf"t \[0\]: delegating to broker \S+/{broker} ", line) for line in self.lines)

    def send(self, value):
        self.rd.rd_kafka_produce(self.topic, 0, COPY, value, c.c_size_t(len(value)), None, c.c_size_t(0), None)

    def reports(self):
        self.rd.rd_kafka_poll(self.client, 100)
        return self.errors


def check():
    with pair("--combined", *(["--no-agent"] if STOCK else []), brokers=3) as p:
        settings = {"min.insync.replicas": "1"}
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[102, 103]], config=settings))
        write(p.east, "t", ["other"])
        producer = Producer(p.east)
        until(lambda: producer.has_leader(102), "the first leader")
        # Long enough to get its producer ID.
        time.sleep(5)
        p.act("pause", "east/102")
        producer.send(b"first")
        until(lambda: producer.has_leader(103), "the second leader", 50)
        producer.send(b"second")
        p.act("kill", "east/102")
        until(lambda: len(producer.reports()) == 2, "both delivery reports")
        need(producer.stalled and producer.errors == [0, 0], f"inconclusive: {producer.errors}")
        log = read(p.east, "t")
        need(log == ["other", "first", "second"], f"both were delivered, and the log has {log}")
        return "both are stored in order"


main(check, known="^both were delivered" if STOCK or STALL_S > 5 else None)
