"""Batch n + 1 reaches a new writer before batch n, as librdkafka's can. It must not be stored across the gap, and
no producer may be told to abort for it. A gap that a failover left is still crossed, also once the link is deleted."""

import time

from confluent_kafka import KafkaException, Producer

from lib import QUIET, Short, comes_true, main, need, pair, read, say, until
from wire import HUNG_UP, NOT_LEADER, OUT_OF_ORDER, Wire

PLAIN, UNKNOWN, BEGUN, BEGINNING, SKIPPING, GAPPED, FORGOTTEN, LATE, INSISTING, AWAITED = range(10)


def store(wire, partition, sequence):
    until(lambda: wire.produce("pay", sequence, partition) == 0, f"batch {sequence} in partition {partition}")


def overtake(wire, partition, first):
    """Two batches come before `first`, and then all three are retried in order. Gives what went wrong."""
    stored, codes = -1, []
    for wave in [[first + 1, first + 2]] + [[first, first + 1, first + 2]] * 5:
        for sequence in (s for s in wave if s > stored):
            codes.append((sequence, wire.produce("pay", sequence, partition)))
            stored = sequence if codes[-1][1] == 0 else stored
    say(partition, codes)
    taken = [sequence for sequence, code in codes if code == 0]
    sound = taken == [first, first + 1, first + 2] and all(code in (0, NOT_LEADER, HUNG_UP) for _, code in codes)
    return [] if sound else [f"partition {partition}: {codes}"]


def check_first_batch_is_awaited(east, west):
    """The old writer has refused it, so no stall of the client's lets the second pass."""

    def is_held(producer_id):
        need(Wire(east, producer_id).produce("pay", 0, AWAITED) != 0, "inconclusive: the old writer took a batch")
        time.sleep(1)
        wire = Wire(west, producer_id)
        if comes_true(lambda: wire.produce("pay", 1, AWAITED) == 0, 5):
            return False
        until(lambda: wire.produce("pay", 0, AWAITED) == wire.produce("pay", 1, AWAITED) == 0, "both batches")
        return True

    # Nothing shows when the old writer's word has arrived, and on a busy machine it can be late.
    need(any(map(is_held, range(780, 788))), "a refused first batch was overtaken")


def check():
    with pair() as p:
        p.topics(pay=10, probe=1)
        east, west = (p.layout["clusters"][name]["clients"] for name in ("east", "west"))
        plain, begun, beginning = Wire(east, 777), Wire(east, name="begun"), Wire(east, name="beginning")
        store(plain, PLAIN, 0)
        store(plain, SKIPPING, 0)
        for wire, partition in ((begun, BEGUN), (beginning, BEGINNING)):
            need(wire.start() == 0 and wire.add("pay", partition) == 0, "inconclusive: no transaction")
            store(wire, partition, 0)
        need(beginning.end(True) == 0, "inconclusive: no commit")
        p.settle()

        p.command("switchover", p.west)
        until(lambda: Wire(west, 1).produce("probe", 0) == 0, "west takes writes")
        for wire in (plain, begun, beginning):
            wire.move(west)
        need(beginning.add("pay", BEGINNING) == 0, "inconclusive: no second transaction")
        wrong = overtake(plain, PLAIN, 1) + overtake(plain, UNKNOWN, 0)
        wrong += overtake(begun, BEGUN, 1) + overtake(beginning, BEGINNING, 1)
        retries = [plain.produce("pay", 2, SKIPPING) for _ in range(5)]
        if 0 in retries or OUT_OF_ORDER not in retries:
            wrong.append(f"a gap that no loss explains: {retries}")
        need(not wrong, f"after a switchover: {wrong}")
        need(begun.end(True) == 0 and beginning.end(True) == 0, "a transaction cannot commit")
        check_first_batch_is_awaited(east, west)

        errors = []
        real = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **QUIET})

        def send(value):
            try:
                real.produce("pay", value, partition=LATE, on_delivery=lambda error, _: error and errors.append(error))
                need(real.flush(60) == 0 and not errors, f"the send of '{value}' failed: {errors}")
            except (KafkaException, SystemError) as fatal:
                raise Short(f"the producer died at '{value}': {fatal.__cause__ or fatal}") from None

        send("kept")
        java = Wire(west, 778, software="apache-kafka-java")
        store(java, INSISTING, 0)
        store(plain, GAPPED, 0)
        until(lambda: p.command("status", p.east)["promotable"], "east is promotable")
        until(lambda: all(read(p.east, "pay", each) for each in (GAPPED, LATE, INSISTING)), "east has the records")
        p.act("cut", "west", "--to", "east")
        send("lost")
        store(plain, GAPPED, 1)
        store(plain, FORGOTTEN, 0)
        p.act("kill", "west")
        p.command("failover", p.east)
        until(lambda: Wire(east, 2).produce("probe", 0) == 0, "east takes writes")
        plain.move(east)
        wrong = overtake(plain, GAPPED, 2) + overtake(plain, FORGOTTEN, 1)
        need(not wrong, f"after a failover: {wrong}")
        # Java's producer repeats a batch unchanged if a later one has been acknowledged.
        # A late copy on a connection that it has given up is no such repeat.
        java.move(east)
        late = Wire(east, java.producer_id, software=java.software)
        answers = [wire.produce("pay", 2, INSISTING) for wire in (java, late, java, java)]
        need(answers == [OUT_OF_ORDER] * 3 + [0], f"Java's first open batch gets {answers}")
        answers = [java.produce("pay", 4, INSISTING) for _ in range(2)]
        need(answers == [OUT_OF_ORDER, 0], f"its second such batch gets {answers}")

        p.command("link delete", p.east)
        send("next")
        logs = [read(p.east, "pay", partition) for partition in (PLAIN, BEGUN, BEGINNING, GAPPED, LATE)]
        whole = ["r0", "r1", "r2", "r3"]
        need(logs == [whole, whole, whole, ["r0", "r2", "r3", "r4"], ["kept", "next"]], f"the logs hold {logs}")
        return "every batch is stored in order"


main(check, mode="async")
