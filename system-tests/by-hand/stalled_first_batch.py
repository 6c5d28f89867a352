"""A librdkafka producer's first batch is lost on its way, and the leader changes. The thread that has the batch stalls in the
application's log callback. The second batch reaches the new leader first. No record may be reported as delivered and be in no log.

STALL_S is the longest stall, 2 by default. STOCK=1 runs Kafka without the agent, which loses the record at any stall. With the agent that
takes over 3 s. Run it with src/test/python/cases/run.
"""

import ctypes as c
import os
import re
import signal
import threading
import time
from pathlib import Path

from confluent_kafka import ElectionType, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import admin, comes_true, create_topic, main, need, pair, read, say, until, write
from logs import state
from nodes import SPARE, Gateway, configure, nodes

STOCK = bool(os.environ.get("STOCK"))
STALL_S = float(os.environ.get("STALL_S", 2))
COPY = 2


class Producer:
    """Python's own binding queues the log, so its callback could not stall that thread."""

    def __init__(self, servers, stall):
        self.stall = stall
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
            "enable.sparse.connections": "false",
        }.items():
            need(rd.rd_kafka_conf_set(conf, key.encode(), value.encode(), *why) == 0, f"inconclusive: {key}")
        rd.rd_kafka_conf_set_log_cb(conf, self.log)
        rd.rd_kafka_conf_set_dr_msg_cb(conf, self.report)
        self.client = rd.rd_kafka_new(0, conf, *why)
        self.topics = {name: rd.rd_kafka_topic_new(self.client, name.encode(), None) for name in ("t", "beside")}

    def logged(self, _client, _level, _facility, line):
        self.lines.append(line.decode())
        if b"encountered error" in line and not self.stalled:
            self.stalled = True
            say(line.decode())
            self.stall()

    def has_leader(self, broker):
        self.rd.rd_kafka_metadata(self.client, 0, self.topics["t"], c.byref(c.c_void_p()), 1000)
        return any(re.search(rf"t \[0\]: delegating to broker \S+/{broker} ", line) for line in self.lines)

    def send(self, value, topic="t"):
        self.rd.rd_kafka_produce(self.topics[topic], 0, COPY, value, c.c_size_t(len(value)), None, c.c_size_t(0), None)

    def reports(self):
        self.rd.rd_kafka_poll(self.client, 100)
        return self.errors


def restart(p, broker):
    for verb in ("stop", "start"):
        p.act(verb, f"east/{broker}")


def before_102(p):
    node = nodes(p, "east")[1]
    direct = node["ports"]["DIRECT"]
    advertised = re.search("advertised.listeners=(.*)", Path(node["dir"], "server.properties").read_text())[1]
    configure(node, {"advertised.listeners": advertised.replace(str(direct), str(SPARE))})
    restart(p, 102)
    return Gateway(SPARE, direct)


def follower(p):
    return int(Path(nodes(p, "east")[1]["dir"], "pid").read_text().split()[0])


def stall(p):
    """A frozen follower holds the second batch's answer until the first is queued again. Otherwise the first fails openly."""
    log = Path(nodes(p, "east")[2]["log_dir"], "t-0", "0" * 20 + ".log")
    comes_true(lambda: b"second" in log.read_bytes(), STALL_S)
    threading.Timer(0.3, os.kill, (follower(p), signal.SIGCONT)).start()


def check():
    with pair("--combined", *(["--no-agent"] if STOCK else []), brokers=3) as p:
        line = before_102(p)
        settings = {"min.insync.replicas": "1"}
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[103, 102]], config=settings))
        create_topic(admin(p.east), NewTopic("beside", 1, replica_assignment=[[101]], config=settings))
        write(p.east, "t", ["other"])
        restart(p, 103)
        until(lambda: len(state(p.east, "t").isrs) == 2, "both replicas")
        first = p.east.split(",")[0]
        producer, operator = Producer(first, lambda: stall(p)), admin(first)
        until(lambda: producer.has_leader(102), "the first leader")
        # Long enough to get its producer ID.
        time.sleep(5)
        Gateway.idle = -1
        producer.send(b"first")
        time.sleep(2)
        Gateway.idle = 1e9
        operator.elect_leaders(ElectionType.PREFERRED, [TopicPartition("t", 0)]).result(30)
        # It asks the broker that it has used last.
        producer.send(b"x", "beside")
        until(lambda: producer.reports(), "a write to another broker")
        until(lambda: producer.has_leader(103), "the second leader", 20)
        producer.send(b"second")
        os.kill(follower(p), signal.SIGSTOP)
        line.close()
        until(lambda: len(producer.reports()) == 3, "both delivery reports")
        need(producer.stalled and producer.errors == [0, 0, 0], f"inconclusive: {producer.errors}")
        log = read(first, "t")
        need(log == ["other", "first", "second"], f"both were delivered, and the log has {log}")
        return "both are stored in order"


main(check, known="^both were delivered" if STOCK or STALL_S > 3 else None)
