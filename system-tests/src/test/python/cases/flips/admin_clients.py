"""Admin clients list groups and transactions through a following listener, at two switchovers, at a writer without a
lease, and at a failover. A call may fail, but a list that is given must be whole, and each client must follow every flip.
So must one before 4.0 that asked for the brokers only while the other region was dead."""

import time

from confluent_kafka import KafkaException

from lib import JARS, Java, admin, main, need, pair, until
from logs import commit
from settling import Payer
from txns import JAVA_3

COUNT = 6
CLIENTS = {
    "Java 4": ("", JARS),
    "Java 4 with a name": ("tool", JARS),
    "Java 3": ("", JAVA_3),
    "Streams 3": ("ledger-admin", JAVA_3),
}


def groups(client):
    try:
        listed = client.list_consumer_groups(request_timeout=10).result(30)
        return "failed" if listed.errors else str(len(listed.valid))
    except KafkaException:
        return "failed"


def lists(client):
    del client.lines[:]
    end = time.monotonic() + 60
    while str(COUNT) not in client.lines and time.monotonic() < end:
        had = len(client.lines)
        client.tell("")
        until(lambda: len(client.lines) > had, "an answer")
    return str(COUNT) in client.lines


def check():
    with pair("--combined") as p:
        p.topics(pay=1)
        for i in range(COUNT):
            commit(p.east, f"g{i}", "pay", 0)
            Payer(p.east, f"t{i}", 2, "pay").pay()
        p.settle()
        answers = {
            name: Java(p, name, "Lister", p.clients, client, jars=jars).lines
            for name, (client, jars) in CLIENTS.items()
        }
        librdkafka, wrong = admin(p.clients), []
        answers["librdkafka"] = []

        def judge(step):
            for name, lines in answers.items():
                taken = len(lines)
                if short := {line for line in lines[:taken] if line.isdigit() and int(line) < COUNT}:
                    wrong.append(f"{step}, {name} listed {sorted(short)} of {COUNT}")
                del lines[:taken]

        def follow(step):
            def left_behind():
                answers["librdkafka"].append(groups(librdkafka))
                return [name for name, lines in answers.items() if lines[-3:] != [str(COUNT)] * 3]

            judge(step)
            end = time.monotonic() + 60
            while behind := left_behind():
                need(time.monotonic() < end, f"{step}, {behind} get no whole list; {wrong}")
                time.sleep(0.1)
            judge(step)

        follow("at the start")
        for writer, standby in ((p.west, p.east), (p.east, p.west)):
            p.command("switchover", writer)
            follow("at a switchover")
            until(lambda: p.command("status", standby)["promotable"], "the rejoin")
        p.act("isolate", "east")
        until(lambda: not p.command("status", p.east)["takes_writes"], "the lease ends")
        time.sleep(5)
        judge("without a lease")
        p.act("heal", "east")
        until(lambda: p.command("status", p.west)["promotable"], "the line is back")
        follow("with the lease back")
        p.fail_over()
        follow("at a failover")
        need(not wrong, wrong)

        idle = Java(p, "idle", "Lister", p.clients, "ledger-admin", "idle", jars=JAVA_3)
        need(lists(idle), f"inconclusive: the idle client's first list: {idle.lines}")
        p.act("start", "east")
        p.command("rejoin", p.east)
        until(lambda: p.command("status", p.east)["promotable"], "the rejoin")
        p.act("kill", "west")
        p.command("failover", p.east)
        need(lists(idle), f"at a second failover, the idle client gets {set(idle.lines)}")
        return "each list was whole, and each client followed"


main(check, mode="async")
