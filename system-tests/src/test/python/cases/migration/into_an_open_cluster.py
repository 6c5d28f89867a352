"""Some names move into a cluster that has applications of its own, and lets everyone use names without ACLs. The migrated
names must be as closed as on the source, and the others as open as before, even a group that reads a copy."""

from confluent_kafka import Consumer, TopicPartition

from lib import main, need, until
from stock import OPEN, need_all, source_and_destination


def check():
    with source_and_destination(destination=OPEN) as (old, new):
        for topic in "pay.orders", "cards":
            old.topic(topic)
        old.commit("pay-app", "pay.orders", 0)
        old.grant(
            "allow eve read topic pay.+",
            "allow bob read topic pay.orders",
            "deny eve all topic pay.later",
            "allow alice all group *",
            "allow alice write transactional_id *",
            "allow alice idempotent_write cluster kafka-cluster",
        )
        new.topic("ledger")
        need(new.commit("ledger", "ledger", 0, "bob") is None, "inconclusive: bob cannot commit at first")
        choice = ("--topics", r"cards|pay\..*")
        code, answer = new.migrate("start", "--source", old.address, "--dry-run", *choice)
        new.grant("allow alice write transactional_id pay-+")
        new.begin(old, *choice)
        early = new.shows("cards", "eve")
        member = Consumer({**new.login("bob"), "group.id": "ledger", "enable.auto.commit": False})
        member.subscribe(["ledger"])
        until(lambda: member.poll(0.1) or member.assignment(), "bob's group has a member")
        member.commit(offsets=[TopicPartition("pay.orders", 0, 0)], asynchronous=False)
        new.cut_over()
        member.close()
        new.topic("pay.later")
        until(lambda: new.shows("pay.orders", "eve"), "eve's grant applies")
        need_all(
            {
                "a grant on every transactional ID was not refused": code and "TRANSACTIONAL_ID" in str(answer),
                "a topic that nobody may read on the source is open": not early and not new.shows("cards", "eve"),
                "a grant crossed without the denial that limits it": not new.shows("pay.later", "eve"),
                "this cluster's own group is locked out": new.commit("ledger", "ledger", 0, "bob") is None,
                "the migrated group lacks its grant": new.commit("pay-app", "ledger", 0, "alice") is None,
                "the migrated group is open": new.commit("pay-app", "ledger", 0, "bob"),
                "the cluster itself was closed": not any("kafka-cluster" in acl for acl in new.acls()),
            }
        )
        return "the migrated names have the source's access, and the others their own"


main(check)
