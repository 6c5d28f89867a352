"""Shows which stalls and deaths of Java clients need no Twinlog. Each part stages, in one cluster without the agent, what a
flip looks like to the client, and prints what it saw. Run it with src/test/python/cases/run.

PARTS chooses among the functions below. WATCH is for how many seconds to look after the brokers fall silent.
"""

import os
import signal
import threading
import time
from collections import Counter

from confluent_kafka import ElectionType, Producer, TopicPartition
from confluent_kafka.admin import NewTopic, OffsetSpec

from ledgers import STREAMS
from lib import JARS, Java, create_topic, main, need, say, until
from stock import cluster, java_arguments, soon

WATCH = int(os.environ.get("WATCH", 130))
TUNED = (
    "request.timeout.ms=5000",
    "socket.connection.setup.timeout.ms=3000",
    "metadata.recovery.rebootstrap.trigger.ms=2000",
)
SURVIVOR, OTHERS = 1, [2, 3, 4, 5, 6]


def clients(nodes, kind, count, *settings):
    servers = ",".join(node.address for node in nodes)
    program = Java(
        nodes[0],
        kind,
        "StockClients",
        kind,
        servers,
        str(count),
        nodes[0].folder,
        *java_arguments(),
        *settings,
        jars=f"{JARS}:{STREAMS}",
    )
    until(lambda: len(said(program, "ready")) == count, f"each {kind} works", 180)
    return program


def said(program, word):
    return {line for line in program.lines if line.startswith(word)}


def deaths(program):
    return dict(Counter(line.split(" ", 2)[2][:150] for line in program.lines if line.startswith("died")))


def send(nodes, number):
    for node in nodes:
        node.broker.send_signal(number)


def feed(node):
    producer = Producer({**node.login(), "socket.timeout.ms": 3000, "topic.metadata.refresh.interval.ms": 2000})
    while True:
        for partition in range(10):
            producer.produce("t", b"x", partition=partition)
        producer.poll(0)
        time.sleep(0.1)


def level(nodes, topic):
    """Each partition is led by its first replica, with all in sync."""
    admin = nodes[0].admin

    def is_level():
        admin.elect_leaders(ElectionType.PREFERRED)
        partitions = admin.list_topics(topic, timeout=60).topics[topic].partitions.values()
        return all(each.leader == each.replicas[0] and len(each.isrs) == len(each.replicas) for each in partitions)

    until(is_level, f"{topic} is level", 120)


def silent_brokers(nodes):
    """All leaders and coordinators freeze, and the survivor takes over."""
    programs = {
        "default transactional producers of 20": clients(nodes, "transactor", 20),
        "Streams applications of 5, with the manual's timeouts": clients(nodes, "streams", 5, *TUNED),
    }
    send(nodes[1:], signal.SIGSTOP)
    began, seen = time.monotonic(), None
    time.sleep(1)
    for program in programs.values():
        program.tell("")
    while time.monotonic() - began < WATCH:
        time.sleep(2)
        if seen != (now := {name: len(said(program, "crossed")) for name, program in programs.items()}):
            say(f"after {time.monotonic() - began:.0f} s these work again:", seen := now)
    send(nodes[1:], signal.SIGCONT)
    return programs.values()


def short_trigger(nodes):
    """No broker answers for 8 s, which is longer than the members' trigger."""
    servers = ",".join(node.address for node in nodes)
    members = Java(nodes[0], "members", "Tailers", servers, "8", *java_arguments(), *TUNED)
    until(lambda: len(members.lines) > 4000, "the members read", 120)
    streams = clients(nodes, "streams", 5, *TUNED)
    send(nodes, signal.SIGSTOP)
    time.sleep(8)
    send(nodes, signal.SIGCONT)
    time.sleep(15)
    say(members.lines.count("revoked"), "revocations among 8 members")
    return [members, streams]


def unclean_election(nodes):
    """Consumers with auto.offset.reset=none have read what an unclean election in 400 partitions takes away."""
    placed = [[OTHERS[-1], heir] for heir in OTHERS[:-1]] * 100
    settings = {"unclean.leader.election.enable": "true"}
    create_topic(nodes[0].admin, NewTopic("wide", 400, replica_assignment=placed, config=settings))

    def write():
        producer = Producer(nodes[0].login())
        for partition in range(400):
            producer.produce("wide", b"x", partition=partition)
        need(producer.flush(120) == 0, "inconclusive: a write failed")

    write()
    for node in nodes[1:-1]:
        node.broker.terminate()
        node.broker.wait()
    write()
    write()
    readers = clients(nodes, "reader", 5)
    nodes[-1].broker.terminate()
    nodes[-1].broker.wait()
    for node in nodes[1:-1]:
        node.start()
    for node in nodes[1:-1]:
        node.ready()
    readers.tell("")
    began = time.monotonic()
    write()
    nodes[-1].start()
    soon(lambda: len(said(readers, "crossed")) == 5, 180)
    log = open(f"{nodes[0].folder}/reader.log").read()
    say(
        f"after {time.monotonic() - began:.0f} s, {len(said(readers, 'crossed'))} of 5 consumers read every partition;",
        f"they discarded {log.count('Discarding error validating positions')} errors",
    )
    return [readers]


def lists(nodes):
    """A broker stops and starts under admin clients that list transactions."""
    listers = clients(nodes, "lister", 4)
    for _ in range(3):
        nodes[1].broker.terminate()
        nodes[1].broker.wait()
        nodes[1].start()
        nodes[1].ready()
    return [listers]


def fenced_twice(nodes):
    """Threads with group.protocol=streams are stopped for longer than their session and their transaction."""
    threads = clients(nodes, "streams", 10, "group.protocol=streams", "processing.guarantee=exactly_once_v2")
    for _ in range(3):
        threads.process.send_signal(signal.SIGSTOP)
        time.sleep(48)
        threads.process.send_signal(signal.SIGCONT)
        time.sleep(20)
    return [threads]


def greatest_timestamp(nodes):
    """A follower is frozen, so the newest record lies above the high watermark, as one does that waits for the standby."""
    admin, log = nodes[0].admin, TopicPartition("held", 0)
    create_topic(admin, NewTopic("held", 1, replica_assignment=[[SURVIVOR, OTHERS[0]]]))

    def look_up():
        return admin.list_offsets({log: OffsetSpec.max_timestamp()})[log].result(60).offset

    producer = Producer({**nodes[0].login(), "acks": 1})
    for frozen in [], nodes[1:2]:
        send(frozen, signal.SIGSTOP)
        producer.produce("held", b"x", partition=0)
        producer.flush(30)
        time.sleep(1)
        say(f"with {len(frozen)} frozen, the greatest timestamp is at offset", look_up())
    send(nodes[1:2], signal.SIGCONT)
    return []


def check():
    with cluster(1 + len(OTHERS)) as nodes:
        placed = [[leader, SURVIVOR] for leader in OTHERS]
        for topic, times in {"__consumer_offsets": 1, "__transaction_state": 1, "t": 2, "out": 2}.items():
            create_topic(nodes[0].admin, NewTopic(topic, len(placed) * times, replica_assignment=placed * times))
        threading.Thread(target=feed, args=(nodes[0],), daemon=True).start()
        for part in os.environ.get("PARTS", "silent_brokers,short_trigger,lists,unclean_election").split(","):
            for topic in "__consumer_offsets", "__transaction_state", "t", "out":
                level(nodes, topic)
            say(part)
            for program in globals()[part](nodes):
                say("failures:", deaths(program))
                program.process.kill()
        return "see above"


main(check)
