"""Topics are added to a synchronous link, one of them under a throttle that makes its first copy last. Until it has
joined, the link stays armed and loses nothing, writes to it do not wait, and no transaction spans it and the rest.
A failover needs no flag, keeps every answered record of the rest, and leaves that topic closed. A small one has joined
when its command returns, and its writes wait like any other's."""

import os

from confluent_kafka import KafkaError, KafkaException

from books import send, transact, values
from lib import main, named, need, pair, read, write
from linking import await_ready, create_topics, link
from synchronous import Write, await_zero_loss, make_synchronous, protection


def spans(p, name, topics):
    try:
        transact(p.east, name, topics, ["paid"])
        return True
    except KafkaException as error:
        need(error.args[0].code() in (KafkaError.POLICY_VIOLATION, KafkaError._STATE), f"inconclusive: {error}")
        return False


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "urgent")
        create_topics(p, "urgent", "small", "large")
        await_ready(p.west, "main")
        make_synchronous(p, "never")
        write(p.east, "small", named("s", 0, 10))
        send(p.east, "large", [{"value": o, "headers": {"scan": os.urandom(500_000)}} for o in named("o", 0, 60)])
        p.command("link alter", p.east, "--topics", "urgent|small")
        await_zero_loss(p)
        need(spans(p, "teller", ["urgent", "small"]), "the small topic has not joined")

        p.command("link alter", p.east, "--topics", "urgent|small|large", "--throttle", "100KB")
        status = p.command("status", p.west)
        need(status["figures"].get("unprotected_topics") == 1, f"inconclusive: the first copy has ended: {status}")
        need(status["promotable"] and status["protection"] == "zero-loss", f"the first copy costs the rest: {status}")
        need(Write(p.east, "large", "live").is_acknowledged(20), "a write waits for the first copy")
        need(spans(p, "clerk", ["large"]), "a transaction of the joining topic alone is refused")
        need(not spans(p, "cashier", ["urgent", "large"]), "a transaction spans a joining topic and the rest")
        write(p.east, "urgent", named("u", 0, 20))
        need(protection(p, p.west) == "zero-loss", "writes to the joining topic degraded the link")

        p.lag()
        need(not Write(p.east, "small", "unanswered").is_acknowledged(2), "a write to the joined topic does not wait")
        report, _ = p.fail_over()
        need(report["lossless"] and report["pending"] == ["large-0"], f"the failover reports {report}")
        need(values(p.west, "urgent") == ["paid", *named("u", 0, 20)], "answered records are lost")
        need(read(p.west, "small") == [*named("s", 0, 10), "paid"], "the joined topic lacks records")
        return "the rest stayed protected"


main(check, mode="async")
