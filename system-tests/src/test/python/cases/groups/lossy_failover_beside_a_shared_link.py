"""Five links share a listener, and "main" loses records with east. The groups of the others read its topic: west writes "cards"
already, "bulk" fails over with loss too, "wire" without, and "stay" is refused and goes on when east returns. None may skip a new
record, whether its position has no epoch or it has no offset, and no commit from before the failover may pass the cut.
That also holds once "cards" is written in the east."""

import json
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, TopicPartition

from lib import QUIET, attempt, comes_true, expect, main, missing, named, need, pair, read, until, write
from linking import await_ready, commit, create_topics
from polling import Polling, stored
from straddling import follow

TOPIC, OWN = "main.t", "cards.t"
FIRST = TopicPartition(TOPIC, 0)
NEIGHBOURS = ("cards", "bulk", "wire")
CUT, OLD_END = 100, 200


def member(p, group, *topics):
    settings = {"enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "latest"}
    # It must not join again merely because its coordinator was away.
    settings["session.timeout.ms"] = 280_000
    return Polling(p.clients, group, lambda consumer: consumer.subscribe([TOPIC, *topics]), **settings)


def connect(p, group):
    consumer = Consumer({"bootstrap.servers": p.clients, "group.id": group, **QUIET})
    consumer.committed([FIRST], 60)
    return consumer


def stays_below_cut(p, consumer, group, position, where):
    with suppress(KafkaException):
        consumer.commit(offsets=[position], asynchronous=False)
    offset = stored(where, group, TOPIC)
    expect(offset <= CUT, f"with the cut at {CUT}, a commit from before the failover left {group} at {offset}")


def reads_all(members, records):
    comes_true(lambda: not any(missing(records, each.seen) for each in members.values()), 60)
    for group, each in members.items():
        expect(not missing(records, each.seen), f"of {group}'s records, {missing(records, each.seen)}")


def last_position(p):
    consumer = connect(p, "main-probe")
    consumer.assign([TopicPartition(TOPIC, 0, OLD_END - 1)])
    need(record := consumer.poll(60), "inconclusive: the last record cannot be read")
    consumer.close()
    return TopicPartition(TOPIC, 0, OLD_END, leader_epoch=record.leader_epoch())


def set_up(p):
    create_topics(p, TOPIC, "bulk.t", "wire.t", "stay.t")
    follow(p, "main")
    follow(p, "bulk", "--transactional-ids", "")
    follow(p, "wire", "--transactional-ids", "", "--mode", "sync", "--degrade-after", "never")
    follow(p, "stay", "--transactional-ids", "", "--mode", "sync")
    # West is never promoted for this link, which so has no cuts of its own.
    follow(p, "cards", "--transactional-ids", "", way=("west", "east"))
    write(p.west, OWN, ["made"])
    write(p.clients, TOPIC, named("kept", 0, CUT))
    seekers = [f"{name}-seeker" for name in (*NEIGHBOURS, "stay")]
    for group in seekers:
        commit(p.clients, group, TOPIC, CUT)
    members = {group: member(p, group) for group in (*seekers, "bulk-latest", "wire-latest", "cards-gone")}
    members["cards-latest"] = member(p, "cards-latest", OWN)
    until(lambda: all(each.ended for each in members.values()), "the members' positions")
    await_ready(p.west, "main", "bulk", "wire", "stay")
    until(lambda: len(read(p.west, TOPIC)) == CUT, "the records on the standby")
    return members


def check():
    with pair("--combined", "--no-link") as p:
        members = set_up(p)
        informed = connect(p, "cards-informed")
        p.lag()
        write(p.clients, TOPIC, named("lost", CUT, OLD_END))
        write(p.clients, "bulk.t", ["replayed"])
        write(p.clients, "stay.t", ["degraded"])
        until(lambda: all(f"lost{OLD_END - 1}" in each.seen for each in members.values()), "reads behind a cut line")
        old_position = last_position(p)
        for group, each in members.items():
            each.hold()
            if group.endswith("seeker"):
                each.consumer.seek(TopicPartition(TOPIC, 0, OLD_END))
        p.act("kill", "east")

        unnamed = attempt("failover", "--bootstrap-server", p.west).stderr
        expect("Or give --all-links" in unnamed, f"a failover that names no link is told: {unnamed}")
        alone = attempt("failover", "--bootstrap-server", p.west, "--link", "main")
        need(alone.returncode == 1 and "groups of bulk" in alone.stderr, f"main may fail over alone: {alone.stderr}")
        flips = json.loads(attempt("failover", "--bootstrap-server", p.west, "--all-links", "--json").stdout)["links"]
        refused = [each["link"] for each in flips if "error" in each]
        need(refused == ["stay"], f"inconclusive: the failover gave {flips}")
        need(len(read(p.west, TOPIC)) == CUT, "inconclusive: nothing was lost")
        new, own = named("new", 0, 300), named("own", 0, 10)
        write(p.clients, TOPIC, new)
        write(p.clients, OWN, own)

        no_epoch = TopicPartition(TOPIC, 0, OLD_END)
        stays_below_cut(p, connect(p, "cards-late"), "cards-late", old_position, p.west)
        stays_below_cut(p, informed, "cards-informed", no_epoch, p.west)
        for group in (f"{name}-seeker" for name in NEIGHBOURS):
            stays_below_cut(p, members[group].consumer, group, no_epoch, p.west)
        members.pop("cards-gone").consumer.close()
        left = members.pop("stay-seeker")
        for each in members.values():
            each.busy = False
        reads_all(members, new)
        reads_all({"cards-latest": members["cards-latest"]}, own)

        p.act("heal", "east")
        p.act("start", "east")
        for name in ("main", "bulk"):
            p.command("rejoin", p.east, "--link", name)
        p.command("quarantine replay", p.east, "--link", "bulk", "--all", "--producers-done", "--writer", p.west)
        expect(read(p.west, "bulk.t") == ["replayed"], "a link that names its transactional IDs cannot be replayed")
        left.busy = False
        reads_all({"stay-seeker": left}, new)
        await_ready(p.east, "cards")
        p.command("switchover", p.east, "--link", "cards")
        stays_below_cut(p, connect(p, "cards-later"), "cards-later", old_position, p.east)
        reads_all({"cards-gone": member(p, "cards-gone")}, new)
        return "no group of another link skipped a record, and stale commits stayed at the cut"


main(check, mode="async")
