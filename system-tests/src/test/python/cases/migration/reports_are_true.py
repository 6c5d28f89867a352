"""A cut-over must name a stalled transaction that holds a migrated offset before it stops a write, and must not call one
aborted that committed first. Afterwards `migrate status` must report records in a new topic of the pattern."""

from confluent_kafka import Consumer, TopicPartition

from lib import QUIET, main, need, until
from stock import movers_rights, need_all, source_and_destination


def stalled_pipeline(old, new):
    pipeline = old.transaction("pipeline", "reports")
    group = Consumer({"group.id": "app", **QUIET}).consumer_group_metadata()
    pipeline.send_offsets_to_transaction([TopicPartition("orders", 0, 1)], group, 30)
    _, answer = new.migrate("cutover", "--transaction-wait", "1s", "--timeout", "30s")
    pipeline.abort_transaction(30)
    return {
        f"a stalled pipeline was not named before the fence: {answer}": "pipeline" in str(answer) and not new.fences()
    }


def late_commit(old, new):
    """The login may not abort `payer`, so that cut-over is given up after it has chosen it. Then `payer` commits."""
    payer = old.transaction("payer", "orders")
    old.grant("deny mover write transactional_id payer")
    code, answer = new.migrate("cutover", "--transaction-wait", "1s")
    need(code and "abort the transactions of payer" in str(answer), f"inconclusive: {answer}")
    told = new.migrate("status")[1]
    payer.commit_transaction(30)
    until(lambda: "payer" not in str(new.migrate("status")[1]["problems"]), "the outcome is seen")
    named = told["aborted_transactions"] + new.migrate("status")[1]["aborted_transactions"]
    lost = old.transaction("lost", "orders")
    aborted = new.cut_over("--transaction-wait", "1s")["aborted_transactions"]
    del lost
    return {
        "an unknown outcome was not reported": "payer" in str(told["problems"]),
        f"{named + aborted} are named as aborted": not named and aborted == ["lost"],
        "the copy differs": new.read("orders") == ["first", "payer"],
    }


def afterwards(old, new):
    quiet = new.migrate("status")[0]
    old.revoke("deny * write topic orders")
    until(lambda: "deny * write topic orders" not in old.acls(), "the denial is gone")
    unfenced = new.migrate("status")[0]
    old.topic("orders-tuesday")
    old.write("orders-tuesday", ["payment"])
    grown = [one["topic"] for one in new.migrate("status")[1]["grown"]]
    return {
        f"status exits {quiet} with the fence and {unfenced} without": (quiet, unfenced) == (0, 1),
        "a new topic's records are not reported": grown == ["orders-tuesday"],
    }


def check():
    with source_and_destination(login="mover") as (old, new):
        for topic in "orders", "reports":
            old.topic(topic)
        old.grant(*movers_rights("*"))
        old.write("orders", ["first"])
        old.commit("app", "orders", 0)
        new.begin(old, "--topics", "orders.*")
        need_all(stalled_pipeline(old, new) | late_commit(old, new) | afterwards(old, new))
        return "each report is true"


main(check)
