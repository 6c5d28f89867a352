"""A default link degrades and fails over, and loses results, commits and whole groups. Where the new writer cannot tell
what a client's request rests on, it takes the safe answer:

- Two pipelines with assign() go on, of which one had no commit that crossed. Neither may commit past its lost results.
- A member of Java 4.2 joins again in the background, and commits old work with a new leader epoch.
- A lost group repeats its deletion, where another group has got as far.
- Another such commit and deletion first come after the next flip. Sound ones must pass then.
- The successor of a lost `latest` share group skips nothing.
- The old writer serves nobody its lost records, whether or not it has heard of the failover."""

import struct
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import OffsetSpec

from lib import QUIET, Java, admin, main, missing, named, need, pair, patiently, read, until, write
from logs import commit, extent
from polling import Polling, finish, stored
from relays import Relay
from synchronous import await_zero_loss, is_stored
from wire import Wire, compact, text

ORDERS, NEW = named("order", 0, 100), named("new", 0, 50)
UNKNOWN_MEMBER, BAND = 25, 1 << 20


def problems(p, code):
    return " ".join(each["text"] for each in p.command("status", p.west)["problems"] if each["code"] == code)


def deletes(client, topic="jobs"):
    try:
        patiently(lambda: next(iter(client.delete_records([TopicPartition(topic, 0, 10)]).values())).result(30))
        return True
    except KafkaException as refused:
        need(refused.args[0].code() == KafkaError.POLICY_VIOLATION, f"inconclusive: {refused}")
        return False


def share(p, servers):
    """What a share consumer reads, up to the log's end."""
    sharer = Java(p, "sharer", "ShareReader", servers, "alerts")
    finish(servers, "alerts", [sharer.lines])
    sharer.process.kill()
    return sharer.lines


def answers(relay):
    return [line for line in relay.lines if line.startswith(("committed", "refused"))]


def work(relays, polls):
    due = {relay: len(answers(relay)) + polls for relay in relays}
    for relay in relays:
        relay.work(polls)
    until(lambda: all(len(answers(relay)) == count for relay, count in due.items()), "the pipelines' commits", 120)


def judge_deletion(p):
    client = admin(p.layout["clusters"]["west"]["clients"])
    if deletes(client):
        return ["a lost group's deletion took unread records"]
    until(lambda: "jobs-0" in problems(p, "deletions_refused"), "status names the refused deletion")
    next(iter(client.list_offsets({TopicPartition("jobs", 0): OffsetSpec.latest()}).values())).result(30)
    return [] if deletes(client) else ["a deletion is refused although its client has listed offsets"]


def commits(servers, group, topic):
    try:
        commit(servers, group, topic, 10)
        return True
    except KafkaException as refused:
        need(refused.args[0].code() == KafkaError.UNKNOWN_MEMBER_ID, f"inconclusive: {refused}")
        return False


def judge_after_the_next_flip(p):
    following = p.layout["clusters"]["east"]["clients"]
    client = admin(following)
    p.topics(newer=1)
    write(p.east, "newer", named("job", 0, 10))
    wrong = {
        "a stale commit passes": commits(following, "behind", "late"),
        "a group that stood at the cut is refused": not commits(following, "level", "late"),
        "a group that has committed since is refused": not commits(following, "moved", "late"),
        "a group of a newer topic is refused": not commits(following, "newer", "newer"),
        "a stale deletion passes": deletes(client, "late"),
        "a deletion in a newer topic is refused": not deletes(client, "newer"),
    }
    next(iter(client.list_offsets({TopicPartition("late", 0): OffsetSpec.latest()}).values())).result(30)
    wrong["a deletion is refused although its client has listed offsets"] = not deletes(client, "late")
    return [f"after the next flip {what}" for what, shows in wrong.items() if shows]


def judge_reconnection(p):
    """A consumer takes its position on the new writer, and commits on another connection."""
    settings = {"bootstrap.servers": p.clients, "group.id": "restarted", "client.id": "restarted", **QUIET}
    first, second = Consumer(settings), Consumer(settings)
    first.committed([TopicPartition("orders", 0)], 60)
    try:
        patiently(lambda: second.commit(offsets=[TopicPartition("orders", 0, 10)], asynchronous=False))
        return []
    except KafkaException as refused:
        return [f"a consumer that has resumed is refused once it reconnects: {refused}"]


def judge_old_java(p, new_epoch):
    wire, group, member = Wire(p.west, software="apache-kafka-java"), compact("busy"), compact("m" * 22)
    wire.release = "4.2.0"
    wire.coordinate(10, 0, text("busy"), 0)
    wire.move(f"{wire.address[0]}:{int.from_bytes(wire.answer[-4:], 'big')}")

    def beat(epoch):
        subscription = struct.pack(">ihi", epoch, 0, 300_000) + b"\x02" + compact("orders") + b"\0\0\x01\0"
        return wire.coordinate(68, 1, b"\0" + group + member + subscription, 5)

    need(beat(1) == UNKNOWN_MEMBER and beat(0) == 0, "inconclusive: the member did not join again")
    epoch = wire.answer[8 + len(member) :][:4]
    offsets = b"\x02" + compact("orders") + b"\x02" + struct.pack(">iqi", 0, 101, new_epoch) + b"\x01\0\0\0"
    answer = wire.coordinate(8, 9, b"\0" + group + epoch + member + b"\0" + offsets, 18)
    return [f"a commit of a member that has not polled again gets {answer}"] * (answer != UNKNOWN_MEMBER)


def judge_old_writer(p, when):
    extent(p.east, "plain", seconds=120)  # waits for its leader
    need(is_stored(p, "plain", b"lost"), "inconclusive: the old writer lacks its suffix")
    reader = Polling(p.east, "probe", lambda c: c.assign([TopicPartition("plain", 0, 0)]))
    # Not a condition, since the record should never come.
    time.sleep(4)
    reader.hold()
    return [f"the old writer serves its lost records {when}"] * bool(reader.seen)


def judge_pipelines(p, relays):
    if any(answers(relay)[-1].startswith("committed") for relay in relays):
        return [f"pipelines commit past their lost results: {[answers(relay)[-1][:20] for relay in relays]}"]
    for relay in relays:
        relay.process.kill()
    again = [Relay(p, "orders", relay.group, "assign") for relay in relays]
    for relay in again:
        relay.work(30)
    for relay in again:
        relay.reaches("committed 100")
    return [f"{each.group}: {gone}" for each in again if (gone := missing(ORDERS, read(p.east, each.group)))]


def check():
    with pair("--combined", "--set", "group.initial.rebalance.delay.ms=0") as p:
        p.topics(orders=1, known=1, unknown=1, jobs=1, alerts=1, plain=1, late=1)
        write(p.east, "orders", ORDERS, **{"linger.ms": 1000})
        write(p.east, "jobs", named("job", 0, 10))
        write(p.east, "alerts", ["old"])
        commit(p.east, "restarted", "orders", 5)
        commit(p.east, "auditor", "jobs", 10)
        write(p.east, "late", named("job", 0, 10))
        for group, offset in {"behind": 2, "moved": 2, "level": 10}.items():
            commit(p.east, group, "late", offset)
        relays = [Relay(p, "orders", group, "assign") for group in ("known", "unknown")]
        work(relays[:1], 2)
        await_zero_loss(p)
        until(lambda: stored(p.west, "known", "orders") == 20, "the commit on the standby", 120)
        p.settle()

        p.lag()
        write(p.east, "plain", ["lost"])
        work(relays, 3)
        commit(p.east, "purger", "jobs", 10)
        share(p, p.east)
        p.act("cut", "east", "--to", "witness")
        report = p.command("failover", p.west, "--accept-loss", "--depose-live-writer")
        wrong = judge_old_writer(p, "while it is cut off")
        p.act("kill", "east")

        wrong += judge_deletion(p) + judge_reconnection(p) + judge_old_java(p, report["generation"] * BAND)
        work(relays, 2)
        if answers(relays[0])[-1].startswith("refused"):
            until(lambda: "known, unknown" in problems(p, "group_commits_refused"), "status names the pipelines")
        write(p.west, "alerts", NEW)
        if (got := [value for value in share(p, p.west) if value.startswith(("old", "new"))]) != NEW:
            wrong.append(f"the successor of a lost share consumer got {len(got)} records for {len(NEW)}")

        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: p.command("status", p.east)["phase"].lower() == "deposed", "the old writer is deposed")
        wrong += judge_old_writer(p, "once it is deposed")
        p.command("rejoin", p.east)
        write(p.west, "plain", ["new"])
        until(lambda: read(p.east, "plain") == ["new"], "the old writer serves its copy")
        commit(p.west, "moved", "late", 3)
        p.command("switchover", p.east)
        wrong += judge_after_the_next_flip(p)
        work(relays, 1)
        wrong += judge_pipelines(p, relays)
        need(not wrong, wrong)
        return "nothing is skipped, deleted or served that should not be"


main(check)
