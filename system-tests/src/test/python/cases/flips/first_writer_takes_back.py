"""East is failed over, comes back, and loses west before it has rejoined. As `status` advises, it runs `failover --vouch-peer-dead`.

Its groups and transactional producers must then work again. CONTROL=1 first switches over and back, so that east has been a standby.
"""

import time

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition

from lib import CONTROL, QUIET, admin, committed, main, named, need, pair, say, until, write

PATIENCE = 60


def transact(servers, name):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": name, **QUIET})
    producer.init_transactions(10)
    producer.begin_transaction()
    producer.produce("orders", name.encode(), partition=0)
    producer.commit_transaction(10)


def commit(servers, group, offset):
    client = admin(servers)
    asked = ConsumerGroupTopicPartitions(group, [TopicPartition("orders", 0, offset)])
    error = client.alter_consumer_group_offsets([asked], request_timeout=10)[group].result(15).topic_partitions[0].error
    if error:
        raise KafkaException(error)


def failing(works, seconds):
    """What still fails after that long, by name."""
    end, errors = time.monotonic() + seconds, dict.fromkeys(works)
    while errors and time.monotonic() < end:
        for name in list(errors):
            try:
                works[name]()
                del errors[name]
            except KafkaException as failure:
                errors[name] = failure.args[0].name()
        time.sleep(1)
    return errors


def check():
    with pair() as p:
        p.topics(orders=1)
        write(p.clients, "orders", named("a", 0, 10))
        works = {
            "a group's commit": lambda: commit(p.east, "billing", 5),
            "a transaction": lambda: transact(p.east, "payer"),
        }
        need(not failing(works, PATIENCE), "inconclusive: nothing works to begin with")
        commit(p.east, "earlier", 7)
        p.settle()
        if CONTROL:
            p.command("switchover", p.west)
            p.command("switchover", p.east)
            p.settle()
        p.act("isolate", "east")
        time.sleep(5)
        p.command("failover", p.west)
        p.act("heal", "east")
        until(
            lambda: "deposed" in [problem["code"] for problem in p.command("status", p.east)["problems"]],
            "east is deposed",
        )
        p.act("kill", "west")
        time.sleep(5)
        p.command("failover", p.east, "--vouch-peer-dead")
        write(p.east, "orders", ["b"])
        say("east takes plain writes again")
        errors = failing(works, PATIENCE)
        codes = sorted({problem["code"] for problem in p.command("status", p.east)["problems"]})
        need(not errors, f"{PATIENCE} s after east's failover, these still fail there: {errors}; status has {codes}")
        need(committed(p.east, "earlier", "orders") == 7, "the offset that a group had before is gone")
        p.act("start", "west")
        p.command("rejoin", p.west)
        until(lambda: committed(p.west, "earlier", "orders") == 7, "the offset is on the standby")
        return "groups and transactions work on east, and west has rejoined"


main(check, mode="async")
