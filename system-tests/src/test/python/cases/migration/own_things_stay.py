"""What the destination has of its own outlasts a migration: a group's commit on a copy, the ACLs that an operator makes there
and then deletes on the source, and the access of a transactional ID that the source has too. What was only copied goes."""

from confluent_kafka import KafkaException, Producer

from lib import main, need, until
from stock import OPEN, need_all, soon, source_and_destination

MOVED = ("allow alice write topic orders", "deny eve all topic orders")
COPIED = "allow bob read topic orders"


def pays(producer):
    try:
        producer.begin_transaction()
        producer.produce("ledger", b"paid")
        producer.commit_transaction(60)
        return True
    except KafkaException:
        return False


def follows_a_reset(old, new):
    new.stop()
    for group in "shop", "retired":
        old.admin.delete_consumer_groups([group])[group].result(30)
    old.commit("shop", "refunds", 0)
    new.start()
    new.ready()
    return soon(lambda: new.committed("shop", "refunds") == 0 and new.committed("shop", "orders") < 0, 60)


def check():
    with source_and_destination(destination=OPEN) as (old, new):
        old.topic("orders")
        old.topic("refunds")
        old.write("orders", ["a", "b", "c"])
        old.grant(*MOVED, COPIED, "allow alice write transactional_id billing")
        for group in "shop", "retired", "deleted":
            old.commit(group, "orders", 1)
        new.topic("ledger")
        own = Producer({**new.login("bob"), "transactional.id": "billing"})
        own.init_transactions(60)
        need(pays(own), "inconclusive: the destination's producer cannot write")
        said = new.begin(old, "--topics", "orders|refunds")
        until(lambda: new.committed("deleted", "orders") == 1 and COPIED in new.acls(), "offsets and ACLs are copied")

        new.commit("audit", "orders", 2)
        new.grant(*MOVED)
        for acl in *MOVED, COPIED:
            old.revoke(acl)
        old.admin.delete_consumer_groups(["deleted"])["deleted"].result(30)
        followed = soon(lambda: new.committed("deleted", "orders") < 0 and COPIED not in new.acls(), 60)
        need_all(
            {
                "what was only copied outlasts the source's": followed,
                "an own group's commit is erased": new.committed("audit", "orders") == 2,
                "an offset that the source lacks is not named": soon(lambda: "audit" in str(new.migrate("status")), 20),
                "the operator's ACLs are gone": set(MOVED) <= new.acls(),
                "an own producer is locked out": pays(own),
                "an offset that was deleted while the driver was down stays": follows_a_reset(old, new),
                "a group that was deleted meanwhile stays": soon(lambda: new.committed("retired", "orders") < 0, 20),
                "the new driver erases an own group's commit": new.committed("audit", "orders") == 2,
                "an ACL that does not cross is not named": "LITERAL billing" in str(said),
                "a producer that the cut-over may fence is not named": "among billing" in str(said),
            }
        )
        return "the destination keeps what is its own"


main(check)
