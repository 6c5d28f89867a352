"""A producer on the old writer's direct listener repeats a batch that crossed before a failover. A final refusal would have it
write that again elsewhere. One of any other batch would have it number the first anew, and store it twice after a switchover.
So only a producer that is new gets one. A deletion of records gets one only if it was not done.
Before all that, a former leader refuses a producer's first batch, and the leader must not let the second overtake it."""

import struct

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from files import batches
from lib import QUIET, admin, attempt, comes_true, create_topic, expect, main, need, pair, read, until
from logs import create, state
from nodes import nodes
from synchronous import await_zero_loss
from wire import NOT_LEADER, Wire, text

REFUSED = 44


def delete(wire, offset):
    body = struct.pack(">i", 1) + text("t") + struct.pack(">iiqi", 1, 0, offset, 30_000)
    return wire.error(21, 1, body, 27)


def idempotent(servers):
    wire = Wire(servers)
    need(wire.coordinate(22, 1, text(None) + struct.pack(">i", 0), 4) == 0, "inconclusive: no producer ID")
    wire.producer_id, wire.epoch = struct.unpack_from(">qh", wire.answer, 6)
    return wire


def check_answers(p, wire, when):
    until(lambda: delete(wire, 2) == REFUSED, f"a final refusal of a new deletion {when}")
    for broker in p.east.split(","):
        new = Wire(p.east, idempotent(broker).producer_id)
        expect(new.produce("t", 0) == REFUSED, f"{when}, a new producer was not refused for good")
    expect(wire.produce("t", 1) == NOT_LEADER, f"{when}, a stored batch was refused for good")
    wire.epoch += 1
    expect(wire.produce("t", 0) == NOT_LEADER, f"{when}, a stored batch that was numbered anew was refused for good")
    wire.epoch -= 1
    expect(wire.produce("t", 2) == NOT_LEADER, f"{when}, the batch behind a stored one was refused for good")
    expect(wire.produce("t", 0, 1) == NOT_LEADER, f"{when}, its first in another partition was refused for good")
    stranger = Wire(p.east, idempotent(p.west).producer_id)
    expect(stranger.produce("t", 0) == NOT_LEADER, f"{when}, a producer of the other cluster was refused for good")
    expect(delete(wire, 1) == NOT_LEADER, f"{when}, a deletion that was done was refused for good")


def check_first_batch_is_awaited(p):
    wire = idempotent(p.east)
    former = Wire(p.east.split(",")[1], wire.producer_id)
    need(former.produce("t", 0, 1) == NOT_LEADER, "inconclusive: the first batch was taken")
    if expect(not comes_true(lambda: wire.produce("t", 1, 1) == 0, 5), "a refused first batch was overtaken"):
        until(lambda: wire.produce("t", 0, 1) == wire.produce("t", 1, 1) == 0, "both batches")


def check():
    with pair(brokers=2) as p:
        create(p, "pay", {"min.insync.replicas": "2"}, 2)
        create_topic(admin(p.east), NewTopic("t", 2, replica_assignment=[[101, 102]] * 2))
        p.command("link alter", p.east, "--degrade-after", "never")
        wire, answers = idempotent(p.east), {}
        until(lambda: wire.produce("t", 0) == wire.produce("t", 1) == delete(wire, 1) == 0, "the writes")
        check_first_batch_is_awaited(p)
        settings = {"enable.idempotence": True, "message.timeout.ms": 600_000, "reconnect.backoff.max.ms": 500}
        payer = Producer({"bootstrap.servers": p.east, **settings, **QUIET})

        def pay(value, partition):
            payer.produce("pay", value, partition=partition, on_delivery=lambda e, _: answers.update({value: e}))

        pay("first", 0)
        need(payer.flush(60) == 0, "inconclusive: the first payment")
        await_zero_loss(p)
        until(lambda: len(state(p.west, "pay").isrs) == 2, "both copies are in sync")
        leader, follower = sorted(nodes(p, "west"), key=lambda node: node["id"] != state(p.west, "pay").leader)
        # Without its follower, the copy's leader takes the batch but gives no receipt.
        p.act("pause", f"west/{follower['id']}")
        pay("unanswered", 0)
        until(lambda: len(list(batches(f"{leader['log_dir']}/pay-0"))) == 2, "the payment crosses")
        p.act("isolate", "east")
        p.act("resume", f"west/{follower['id']}")
        until(lambda: attempt("failover", "--bootstrap-server", p.west).returncode == 0, "a lossless failover")
        payer.poll(0)
        need("unanswered" not in answers, "inconclusive: the payment was answered")
        pay("later", 1)
        p.act("heal", "east")
        check_answers(p, wire, "before the rejoin")
        p.command("rejoin", p.east)
        check_answers(p, wire, "after the rejoin")
        p.command("switchover", p.east)
        need(payer.flush(120) == 0, "inconclusive: the payments stay open")
        stored = read(p.east, "pay") + read(p.east, "pay", 1)
        need(stored == ["first", "unanswered", "later"], f"the logs have {stored}, and the producer heard {answers}")
        need(not any(answers.values()), f"stored payments failed: {answers}")
        p.command("switchover", p.west)
        check_answers(p, wire, "after a switchover")
        return "only a new producer was refused for good, and the retry is stored once"


main(check)
