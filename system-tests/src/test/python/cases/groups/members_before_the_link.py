"""Members with "latest" run before the link is created, and have no offset in a partition in which they are behind. More records
for it cross later, and the link degrades and fails over while they are busy. Their successors must get them all."""

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, missing, named, need, pair, read, until, write
from polling import Polling, await_starts, finish


def member(servers, protocol):
    settings = {"client.id": protocol, "group.protocol": protocol, "enable.auto.commit": False}
    return Polling(servers, protocol, lambda c: c.subscribe(["t"]), **settings, **{"enable.partition.eof": True})


def check():
    with pair("--combined", "--no-link") as p:
        east = admin(p.east)
        create_topic(east, NewTopic("t", 2, 1))
        members = {protocol: member(p.east, protocol) for protocol in ("classic", "consumer")}
        until(lambda: all(len(each.ended) == 2 for each in members.values()), "their positions", 120)
        for each in members.values():
            each.consumer.commit(offsets=[TopicPartition("t", 0, 0)], asynchronous=False)
            each.hold()
        unread = named("unread", 0, 50)
        write(p.east, "t", unread, 1)

        clusters = p.layout["clusters"]
        peers = ("--standby", clusters["west"]["peer"], "--witness", clusters["east"]["witness_url"])
        p.command("link create", p.east, *peers, "--writer", clusters["east"]["peer"], "--follow-listener", "CLIENTS")
        until(lambda: attempt("check", "--bootstrap-server", p.west).returncode == 0, "west is ready", 120)
        await_starts(p.east, members, 1)
        kept = named("kept", 0, 50)
        write(p.east, "t", kept, 1)
        until(lambda: read(p.west, "t", 1)[-1] == kept[-1], "the records on the standby")
        p.settle()
        p.lag()
        write(p.east, "t", ["lost"])
        p.act("kill", "east")
        need(not p.command("failover", p.west, "--accept-loss")["lossless"], "inconclusive: nothing was lost")

        members = {protocol: member(p.west, protocol) for protocol in members}
        finish(p.west, "t", [each.seen for each in members.values()], 1)
        wrong = {group: gone for group, each in members.items() if (gone := missing(unread + kept, each.seen))}
        need(not wrong, wrong)
        return "no member skipped a record"


main(check)
