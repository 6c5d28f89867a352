"""Nothing tells where two `latest` groups began. One was behind when the link was made. The other began within the loss,
and its member died with the region. Their successors must skip nothing that those had yet to read."""

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, missing, named, need, pair, until, write
from polling import Polling, finish


def member(servers, group):
    """It reads the topic of its group's name. Returns once it has a position."""
    settings = {"client.id": group, "group.protocol": "consumer", "enable.auto.commit": False}
    each = Polling(servers, group, lambda c: c.subscribe([group]), **settings, **{"enable.partition.eof": True})
    until(lambda: each.ended, f"the position of {group}", 120)
    return each


def check():
    with pair("--combined", "--no-link") as p:
        unread = named("unread", 0, 50)
        east = admin(p.east)
        for topic in ("behind", "lost"):
            create_topic(east, NewTopic(topic, 1, 1))
        member(p.east, "behind").hold()
        write(p.east, "behind", unread)

        clusters = p.layout["clusters"]
        peers = ("--standby", clusters["west"]["peer"], "--witness", clusters["east"]["witness_url"])
        p.command("link create", p.east, *peers, "--writer", clusters["east"]["peer"], "--follow-listener", "CLIENTS")
        until(lambda: attempt("check", "--bootstrap-server", p.west).returncode == 0, "west is ready", 120)
        p.settle()
        p.lag()
        lost = member(p.east, "lost")
        lost.hold()
        lost.consumer.commit(offsets=[TopicPartition("lost", 0, 0)], asynchronous=False)
        p.fail_over()
        write(p.west, "lost", unread)

        skipped = {}
        for group in ("behind", "lost"):
            successor = member(p.west, group)
            finish(p.west, group, [successor.seen])
            skipped[group] = missing(unread, successor.seen)
        need(not any(skipped.values()), skipped)
        return "nothing skipped"


main(check, known="'behind': '50 of 50 skipped.*'lost': '50 of 50 skipped", mode="async")
