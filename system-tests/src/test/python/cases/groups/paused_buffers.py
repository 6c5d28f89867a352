"""Java consumers with assign() are paused below the cut through a failover, with buffers that reach past it. Each must get
every new record, also where the new log ends before its buffer does. One that seeks past the cut must not be sent back.
A client that checks its position and loses its connection must be made to check again, also after the switch back.
So must one that fetches past the cut with no check. That the lost records in a buffer are delivered is an open bug."""

import struct

from lib import Java, attempt, main, missing, named, need, pair, until, write
from polling import finish
from wire import Wire, text

# Each has a topic of its name, with its protocol and the number of new records.
CONSUMERS = {
    "classic": ("classic", 1000),
    "modern": ("consumer", 1000),
    "short": ("classic", 100),
    "seeks": ("classic", 1000),
}
KEPT, SOUGHT = 800, 500


def leader_epoch(servers, topic):
    wire = Wire(servers)
    body = struct.pack(">ibi", -1, 0, 1) + text(topic) + struct.pack(">iiiq", 1, 0, -1, -1)
    until(lambda: wire.error(2, 4, body, 18 + len(topic)) == 0, "the log's end")
    return struct.unpack(">i", wire.answer[-4:])[0]


def check_and_hang_up(servers, topic, epoch):
    before = leader_epoch(servers, topic)
    wire = Wire(servers, software="apache-kafka-java")
    body = struct.pack(">ii", -1, 1) + text(topic) + struct.pack(">iiii", 1, 0, -1, epoch)
    until(lambda: wire.error(23, 3, body, 14 + len(topic)) == 0, "an answer to the check")
    wire.socket.close()
    until(lambda: leader_epoch(servers, topic) > before, "a new leader epoch")


def fetch_unchecked(servers, topic):
    """As after a buffer that held the consumer's first records. It may go on once it has seen a new leader epoch."""
    write(servers, topic, named("new", 0, 10))
    before = leader_epoch(servers, topic)
    wire = Wire(servers, software="apache-kafka-java")

    def fetch(epoch):
        body = struct.pack(">iiiibiii", -1, 0, 0, 1000, 0, 0, -1, 1) + text(topic)
        return wire.error(1, 9, body + struct.pack(">iiiqqii", 1, 0, epoch, KEPT + 5, -1, 1000, 0), 24 + len(topic))

    need(fetch(before) != 0, "a first fetch past the cut is served with no check")
    until(lambda: leader_epoch(servers, topic) > before, "a new leader epoch")
    until(lambda: fetch(leader_epoch(servers, topic)) == 0, "the fetch in the new epoch")


def check():
    with pair("--combined") as p:
        p.topics(quiet=1, **dict.fromkeys(CONSUMERS, 1))
        for topic in ["quiet", *CONSUMERS]:
            write(p.east, topic, named("kept", 0, KEPT))
        old_epoch = leader_epoch(p.east, "quiet")
        p.settle()
        p.lag()
        for topic in CONSUMERS:
            write(p.east, topic, named("lost", 0, 300))
        # One fetch gives each the whole log.
        javas = {name: Java(p, name, "Assigned", p.clients, name, CONSUMERS[name][0]) for name in CONSUMERS}
        until(lambda: all(java.lines for java in javas.values()), "their first records", 180)
        p.fail_over()

        new = {name: named("new", 0, count) for name, (_, count) in CONSUMERS.items()}
        for name, java in javas.items():
            write(p.west, name, new[name])
            java.tell(f"check {KEPT + 1}")
        until(lambda: all("checked" in java.lines for java in javas.values()), "their checks", 180)
        javas["seeks"].tell(f"seek {KEPT + SOUGHT}")
        for java in javas.values():
            java.tell("go")
        for name, java in javas.items():
            finish(p.west, name, [java.lines])
        got = [value for value in javas.pop("seeks").lines if value.startswith("new")]
        need(got == new["seeks"][SOUGHT:], f"after its seek a consumer got {len(got)} records, from {got[:1]}")
        wrong = {name: missing(named("kept", 0, KEPT) + new[name], java.lines) for name, java in javas.items()}
        need(not any(wrong.values()), wrong)

        check_and_hang_up(p.west, "quiet", old_epoch)
        fetch_unchecked(p.layout["clusters"]["west"]["clients"], "quiet")
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        until(lambda: attempt("check", "--bootstrap-server", p.east).returncode == 0, "east is ready", 120)
        p.command("switchover", p.east)
        write(p.east, "quiet", ["back"])
        for _ in range(3):
            check_and_hang_up(p.east, "quiet", old_epoch)
        need("lost299" not in javas["classic"].lines, "a consumer was given lost records from its buffer")
        return "nothing skipped"


main(check, known="^a consumer was given lost records", mode="async")
