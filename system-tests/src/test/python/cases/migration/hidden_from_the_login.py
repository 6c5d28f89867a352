"""Kafka silently leaves out what the login may not describe. A cut-over must then neither fence a group that also reads a
hidden topic, nor take the groups of a coordinator that is down for deleted, nor miss transactions."""

import time

from confluent_kafka.admin import AdminClient, NewTopic

from lib import create_topic, main, named, need, until
from stock import movers_rights, source_and_destination

GROUPS = named("app-", 0, 10)
HIDDEN_IDS = "deny mover all transactional_id secret-+"


def check():
    with source_and_destination(login="mover") as (old, new):
        second = old.second_broker()
        for topic in "orders", "audit":
            create_topic(old.admin, NewTopic(topic, 1, replica_assignment=[[1]]))
            old.write(topic, named("r", 0, 10))
        old.grant(*movers_rights("orders"), "allow alice read topic *", "allow alice read group *")
        for group, topic in [(group, "orders") for group in GROUPS] + [("app-0", "audit")]:
            need(old.commit(group, topic, 3) is None, "inconclusive: a commit failed")
        new.begin(old, "--topics", "orders", "--exclude-principals", "mover")

        def lost():
            return [group for group in GROUPS if new.committed(group, "orders") != 3]

        def brokers():
            return len(AdminClient(old.login()).list_topics(timeout=30).brokers)

        until(lambda: not lost(), "all offsets are copied")
        second.stop()
        until(lambda: brokers() == 1, "the source misses its dead broker")
        time.sleep(8)
        need(not lost(), f"while their coordinator is down, these groups lost their copied offsets: {lost()}")
        new.refuses_unfenced("__consumer_offsets", "--producers-stopped")

        second.start()
        old.processes += second.processes
        until(lambda: brokers() == 2, "the broker is back", 120)
        old.grant("allow mover describe topic __consumer_offsets")
        new.refuses_unfenced("Describe on every topic")
        old.grant("allow mover describe topic *", HIDDEN_IDS)
        old.transaction("secret-1", "orders").commit_transaction(60)
        new.refuses_unfenced("every transactional ID")
        old.revoke(HIDDEN_IDS)
        until(lambda: HIDDEN_IDS not in old.acls() | second.acls(), "the denial is gone")
        new.cut_over()
        need(not lost(), f"these groups lost their offsets: {lost()}")
        need(old.commit("app-0", "audit", 6, "alice") is None, "a group that reads a topic that stays is fenced")
        need(old.commit("app-1", "orders", 6, "alice"), "a group that has moved is not fenced")
        need(not new.migrate("status")[1]["problems"], "a commit for a topic that stays is reported")
        old.commit("app-0", "orders", 6, "alice")
        need("app-0" in str(new.migrate("status")[1]["problems"]), "a later commit on the source is not reported")
        return "every offset is kept, and only the groups that moved are fenced"


main(check)
