"""A cut-over is given up by a driver that cannot know what became of the last one's requests. One that lifts that fence may
reach the source after a later cut-over, which this case stands in for. The source must then not go on taking records.
Behind the fence a super user's transaction must still be able to end, and the smallest record must not pass.
A backup of the destination from between the two cut-overs must not take the second fence for a late one, and lift it.
Nor must a backup of an earlier migration that was aborted."""

import shutil

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import ConfigResource

from lib import main, need, until
from nodes import begin
from stock import need_all, soon, source_and_destination


def settings(old):
    topic = ConfigResource("topic", "orders")
    found = old.admin.describe_configs([topic])[topic].result(30)
    return {key: found[key].value for key in ("max.message.bytes", "compression.type")}


def takes(producer):
    stored = []
    producer.produce("orders", None, partition=0, on_delivery=lambda error, _: stored.append(error is None))
    producer.flush(30)
    return any(stored)


def aborts(old):
    producer = Producer({**old.login(), "transactional.id": "late"})
    producer.init_transactions(60)
    producer.begin_transaction()
    need(not takes(producer), "the fence let a transaction's record pass")
    try:
        producer.abort_transaction(30)
        Producer({**old.login(), "transactional.id": "late"}).init_transactions(30)
        return True
    except KafkaException:
        return False


def restart_with(new, origin, target):
    new.stop()
    shutil.rmtree(f"{new.folder}/{target}", ignore_errors=True)
    shutil.copytree(f"{new.folder}/{origin}", f"{new.folder}/{target}", ignore=shutil.ignore_patterns("*index"))
    new.start()
    new.ready()


def leaves_the_fence(old, new, backup):
    fence = settings(old)
    restart_with(new, backup, "data")
    until(lambda: new.migrate("status")[1].get("state") == "copying", "the backup takes its migration up")
    until(lambda: "earlier cut-over" in str(new.migrate("status")) or settings(old) != fence, "its first round")
    return settings(old) == fence


def check():
    with source_and_destination() as (old, new):
        old.topic("orders", settings={"compression.type": "uncompressed"})
        before = settings(old)
        new.begin(old)
        slow = old.transaction("slow", "orders")
        where = ("--bootstrap-server", new.address, "--command-config", new.command_config)
        command = begin("migrate", "cutover", *where, "--transaction-wait", "5m", "--timeout", "20s")
        until(lambda: settings(old) != before, "the first fence")
        new.stop()
        command.kill()
        new.start()
        new.ready()
        until(lambda: new.migrate("status")[1].get("state") == "copying", "the cut-over is given up", 120)
        need(soon(lambda: settings(old) == before), "the source's settings were not put back")
        slow.commit_transaction(60)
        restart_with(new, "data", "earlier")
        until(lambda: new.migrate("abort")[0] == 0, "the migration is aborted")
        new.begin(old)
        restart_with(new, "data", "backup")

        new.cut_over()
        checks = {
            "the smallest record passes the fence": not takes(Producer(old.login())),
            "a super user's transaction hangs on the source": aborts(old),
            "a marker is reported as records": new.migrate("status")[0] == 0,
        }
        fence = settings(old)
        for key, value in before.items():
            old.configure("topic", "orders", key, value)
        old.grant("allow bob read topic other")  # The broker has those changes once it has this one.
        early = takes(Producer(old.login()))
        closed = soon(lambda: settings(old) == fence, 45) and soon(lambda: not takes(Producer(old.login())), 5)
        checks["a restored backup lifts the fence"] = leaves_the_fence(old, new, "backup")
        checks["the backup of an aborted migration lifts the fence"] = leaves_the_fence(old, new, "earlier")
        need_all({**checks, "the source takes records after the cut-over": closed})
        need(not early, "a record got in before the fence was put back")
        return "the source is fenced again, and its transactions end"


main(check, known="^a record got in before the fence was put back$", race=True)
