"""A transactional producer of one link has started, and has yet to write. Another link fails over with a loss, and its own
then switches over as planned. Its first transaction must commit. CONTROL=1 switches the other link over instead."""

from confluent_kafka import KafkaException, Producer

from lib import CONTROL, QUIET, Short, main, pair, read, until
from linking import create_topics, link


def await_zero_loss(p, name):
    until(lambda: p.command("status", p.west, "--link", name)["protection"] == "zero-loss", f"{name} is protected")


def flip_the_other_link(p):
    if CONTROL:
        p.command("switchover", p.west, "--link", "clicks")
    else:
        p.command("link pause", p.east, "--link", "clicks")
        p.command("failover", p.west, "--link", "clicks", "--depose-live-writer", "--accept-loss")


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, "clicks", "fares")
        link(p, "clicks", "--mode", "sync", "--topics", "clicks", "--groups", "clicks")
        link(p, "fares", "--mode", "sync", "--topics", "fares", "--groups", "fares", "--follow-listener", "CLIENTS")
        till = Producer({"bootstrap.servers": p.clients, "transactional.id": "till", **QUIET})
        till.init_transactions(60)
        await_zero_loss(p, "clicks")
        await_zero_loss(p, "fares")

        flip_the_other_link(p)
        p.command("switchover", p.west, "--link", "fares")
        try:
            till.begin_transaction()
            till.produce("fares", b"fare")
            till.commit_transaction(60)
        except KafkaException as error:
            raise Short(f"after a planned switchover of its link, a producer's transaction failed: {error}") from error
        until(lambda: read(p.west, "fares") == ["fare"], "the commit is visible")
        return "the producer saw only a pause"


main(check)
