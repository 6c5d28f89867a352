"""Pipelines are at work on a poll while a failover loses earlier results, with their commits. Their members are dismissed,
or kept because no commit had crossed. Each must go back, so that every order gets a result, and none from before it began.
Two more are at work on lost orders, and commit those once they have joined again. Neither may skip a new order.
One overruns max.poll.interval.ms, and so leaves its group before the failover."""

from confluent_kafka import Consumer, KafkaException

from lib import QUIET, admin, main, missing, named, need, pair, read, say, until, write
from polling import resume, stored
from relays import Relay

DISMISSED = {
    "told": ("consumer", "listener"),
    "untold": ("consumer",),
    "classic": ("classic",),
    "seeking": ("consumer", "listener", "seeks", "no-epoch"),
}
KEPT = {"kept-classic": ("classic",), "kept-consumer": ("consumer", "latest")}


def has_member(tool, group):
    try:
        return bool(tool.describe_consumer_groups([group])[group].result(30).members)
    except KafkaException:
        return False


def check():
    with pair("--combined") as p:
        p.topics(orders=1, late=1, ahead=1, backlog=1, overdue=1, **dict.fromkeys(DISMISSED | KEPT, 1))
        old, orders = named("old", 0, 10), named("order", 10, 110)
        write(p.east, "orders", old)
        write(p.east, "late", named("kept", 0, 10))
        dismissed = [Relay(p, "orders", group, *options) for group, options in DISMISSED.items()]
        kept = [Relay(p, "orders", group, *options) for group, options in KEPT.items()]
        ahead = Relay(p, "late", "ahead", "consumer", "no-epoch")
        for relay in [*dismissed, *kept, ahead]:
            relay.reaches("placed")
        write(p.east, "orders", orders, **{"linger.ms": 1000})

        kept.append(Relay(p, "orders", "backlog", "classic"))
        kept[-1].reaches("polled 0")

        joins = []
        pool = Consumer(
            {
                "bootstrap.servers": p.clients,
                "group.id": "pool",
                "enable.auto.commit": False,
                "auto.offset.reset": "earliest",
                **QUIET,
            }
        )
        pool.subscribe(["late"], on_assign=lambda *_: joins.append(1))

        def take(value):
            taken = []

            def arrived():
                taken.extend(message for message in pool.consume(100, 0.1) if not message.error())
                return taken and taken[-1].value().decode() == value

            until(arrived, f"the pool reads {value}")
            return taken[-1]

        pool.commit(take("kept9"), asynchronous=False)
        ahead.work(1)
        for relay in dismissed:
            relay.work(2)
        for group, topic, offset in [("pool", "late", 10), ("ahead", "late", 10)] + [
            (group, "orders", 20) for group in DISMISSED
        ]:
            until(lambda: stored(p.west, group, topic) == offset, f"the commit of {group} on the standby")
        overdue = Relay(p, "orders", "overdue", "consumer", "hasty")
        overdue.work(2)
        until(lambda: stored(p.west, "overdue", "orders") == 20, "the commit of overdue on the standby", 120)
        dismissed.append(overdue)
        p.settle()

        p.lag()
        write(p.east, "late", named("lost", 10, 20), **{"linger.ms": 1000})
        work = take("lost19")
        ahead.reaches("polled 10")
        for relay in [*dismissed, *kept]:
            relay.work(3)
        for relay in [*dismissed, *kept]:
            until(lambda: sum(line.startswith("polled") for line in relay.lines) > 3 + 2 * (relay in dismissed), "work")
        east = admin(p.east)
        until(lambda: not has_member(east, "overdue"), "its poll is overdue")
        p.fail_over()
        new = named("new", 10, 110)
        write(p.west, "late", new)

        until(lambda: [pool.poll(0.1)] and len(joins) > 1, "the pool joins again")
        try:
            pool.commit(work, asynchronous=False)
        except KafkaException as refused:
            say("the pool's commit:", refused.args[0].name())
        pool.close()
        west = admin(p.west)
        until(lambda: has_member(west, "untold") and has_member(west, "ahead"), "members join in the background")
        for relay in [*dismissed, *kept, ahead]:
            relay.work(50)
        for relay in [*dismissed, *kept, ahead]:
            relay.reaches("committed 110")

        results = {group: read(p.west, group) for group in [*DISMISSED, *KEPT, "backlog", "overdue", "ahead"]}
        wrong = {group: missing(new if group == "ahead" else orders, seen) for group, seen in results.items()}
        wrong["pool"] = missing(new, resume(p.west, "pool", "late"))
        wrong = {group: gone for group, gone in wrong.items() if gone}
        need(not wrong, f"surviving orders have no result: {wrong}")
        need(not set(old) & set(results["kept-consumer"]), "a group was given orders from before it began")
        return "every order has a result"


main(check, mode="async")
