"""The writer's region falls silent under default Java clients, with TLS, and is failed over. Each of its brokers' names
also resolves to a load balancer of the standby, in either order. Every client must go on, and `check` must tell whether
that is in place.

BROKERS and COUNT set the size. CURES runs others side by side, and only prints their times: none, refusing (at the
failover the names move to an address where nothing listens) and moved (they move to the load balancer).
"""

import itertools
import json
import os
import socket
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from confluent_kafka.admin import NewTopic

from lib import Java, Short, attempt, create_topic, main, need, pair, say, until
from nodes import nodes
from rights import await_ready, direct
from secured import Keys

BROKERS = int(os.environ.get("BROKERS", 3))
COUNT = int(os.environ.get("COUNT", 2))
OTHERS = os.environ.get("CURES", "").split()
KINDS = ("producer", "transactor", "consumer")
OWN, BALANCER = "127.0.0.1", "127.0.0.2"
# The addresses before the failover, and after it.
CURES = {
    "second": ([OWN, BALANCER], [OWN, BALANCER]),
    "shuffled": ([BALANCER, OWN], [OWN, BALANCER]),
    "none": ([OWN], [OWN]),
    "refusing": ([OWN], ["127.0.0.3"]),
    "moved": ([OWN], [BALANCER]),
}


def balance(port, targets):
    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(server):
        while True:
            client = server.accept()[0]
            with suppress(OSError):
                broker = socket.create_connection((OWN, next(targets)))
                for ends in ((client, broker), (broker, client)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, args=(socket.create_server((BALANCER, port)),), daemon=True).start()


def name_the_writer(p):
    """The sandbox's certificates have only this one name."""
    p.act("stop", "east")
    for node in nodes(p, "east"):
        file = Path(node["dir"]) / "server.properties"
        advertised = next(line for line in file.read_text().splitlines() if line.startswith("advertised.listeners"))
        named = advertised.replace("\\", "").replace(f"CLIENTS://{OWN}", "CLIENTS://localhost")
        file.write_text(f"{file.read_text()}\n{named}\n")
    p.act("start", "east")


def resolve(p, cure, addresses):
    file = Path(p.folder) / f"hosts-{cure}"
    file.with_suffix(".next").write_text("".join(f"{address} localhost\n" for address in addresses))
    return file.with_suffix(".next").replace(file)


@contextmanager
def resolving(p, cure):
    """For the Java processes that start meanwhile."""
    os.environ["JDK_JAVA_OPTIONS"] = f"-Djdk.net.hosts.file={resolve(p, cure, CURES[cure][0])}"
    yield
    del os.environ["JDK_JAVA_OPTIONS"]


def unready(p, keys, cure):
    with resolving(p, cure):
        flags = ("--bootstrap-server", direct(keys, "west"), "--clients", p.layout["clusters"]["east"]["clients"])
        problems = json.loads(attempt("check", *flags, *keys.operator, "--json").stdout)["problems"]
    return [problem["text"] for problem in problems if problem["code"] == "no-second-address"]


def seconds(program, kind):
    return sorted(float(line.split()[-1]) for line in program.lines if line.startswith(f"crossed {kind}"))


def all_have(word, *programs):
    return all(sum(line.startswith(word) for line in one.lines) == COUNT * len(KINDS) for one in programs)


def check():
    with pair("--secured", "--mode", "sync", brokers=BROKERS) as p:
        name_the_writer(p)
        keys = Keys(p)
        create_topic(keys.root["east"], NewTopic("t", BROKERS, min(3, BROKERS)))
        await_ready(keys, "west", "main")
        need(unready(p, keys, "none"), "check passes a name with one address")
        need(unready(p, keys, "second"), "check passes an address where nothing listens")
        targets = itertools.cycle([node["ports"]["CLIENTS"] for node in nodes(p, "west")])
        for node in nodes(p, "east"):
            balance(node["ports"]["CLIENTS"], targets)
        faults = unready(p, keys, "second")
        need(not faults, f"check fails the second addresses: {faults}")
        programs = {}
        for cure in ("second", "shuffled", *OTHERS):
            with resolving(p, cure):
                login = f"{keys.dir}/application.properties"
                programs[cure] = Java(p, cure, "Stayers", p.clients, str(COUNT), str(BROKERS), login)
        until(lambda: all_have("ready", *programs.values()), "every client works", 300)
        p.act("pause", "east")
        for program in programs.values():
            program.tell("")
        p.command("failover", direct(keys, "west"), *keys.operator, "--accept-loss")
        for cure in programs:
            resolve(p, cure, CURES[cure][1])
        # A stuck client waits five minutes, and each silent socket costs 30 s.
        with suppress(Short):
            until(lambda: all_have("crossed", *programs.values()), "every client goes on", 210)
        for (cure, program), kind in itertools.product(programs.items(), KINDS):
            times = seconds(program, kind)
            say(f"{cure}, {kind}: {len(times)} of {COUNT}, from {times[:1]} to {times[-1:]} s")
        need(all_have("crossed", programs["second"], programs["shuffled"]), "a client stayed with the silent region")
        return "every client went on"


main(check)
