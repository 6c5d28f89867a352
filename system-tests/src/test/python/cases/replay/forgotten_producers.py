"""Transactions whose producer ID the old writer's coordinator has forgotten, or whose start only the new writer knows of.

1. A producer runs out of epochs in the middle of its lost transactions, and goes on under another ID.
2. The transactional IDs expire before the rejoin.
3. The old writer has deleted the start of a transaction, and the replay does not ask the other cluster.
   A later transaction of version 2 is whole all the same.
"""

import struct
import time

from confluent_kafka import Producer

from books import create, delete_records, lost, replay, settle, stop_mirroring, transact, values
from lib import QUIET, main, named, need, pair, say, until, write
from nodes import configure, nodes
from txns import Txns
from wire import Wire, text

LAST_EPOCH = 32766
NOT_FOUND = 105


def use_up_epochs(address, name, left):
    wire = Wire(address, name=name)
    wire.start()
    while wire.epoch < LAST_EPOCH - left:
        if wire.error(22, 1, text(name) + struct.pack(">i", 600_000), 4) == 0:
            wire.epoch = struct.unpack_from(">h", wire.answer, 14)[0]
    say("the epochs are nearly used up")


def has_expired(address, name):
    return Wire(address).error(65, 0, b"\0\x02" + bytes([len(name) + 1]) + name.encode() + b"\0", 6) == NOT_FOUND


def start_east(p, expiry_ms):
    cleanup = {"transaction.remove.expired.transaction.cleanup.interval.ms": 500}
    configure(nodes(p, "east")[0], {"transactional.id.expiration.ms": expiry_ms, **cleanup})
    p.act("start", "east")


def restart_east(p, expiry_ms):
    p.act("stop", "east")  # A crash would undo a deletion.
    start_east(p, expiry_ms)


def check():
    with pair() as p:
        wrong = []

        def expect(what, found, wanted):
            if found != wanted:
                wrong.append(f"{what}: {found}, and not {wanted}")

        for topic in ("pay", "debits", "credits", "wages", "fees"):
            create(p, topic)
        java = Txns(p)
        use_up_epochs(p.east, "teller", 3)
        java.must("a init teller", "b init banker transaction.timeout.ms=600000", "b begin", "b send debits fee")
        write(p.east, "wages", ["earlier"])
        transact(p.east, "clerk", ["wages"], ["kept"])
        slow = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "slow", "transaction.timeout.ms": 600_000, **QUIET}
        )
        slow.init_transactions(60)
        slow.begin_transaction()
        slow.produce("debits", "debit")
        need(slow.flush(60) == 0, "inconclusive: the debit was not written")
        copy = nodes(p, "west")[0]["dir"] + f"/data/debits-0/{0:020}.log"
        until(lambda: b"debit" in open(copy, "rb").read(), "the debit on the standby")
        settle(p, "west")

        stop_mirroring(p, "east")
        payments = named("p", 0, 6)
        for payment in payments:
            need(java.run("a", "pay", payment) == "committed", "inconclusive: a commit failed")
        delete_records(p.east, "debits")
        slow.produce("credits", "credit")
        slow.commit_transaction(60)
        del slow
        java.must("b send fees torn", "b commit", "b begin", "b send fees whole", "b commit")
        transact(p.east, "clerk", ["wages"], ["first", "second"])
        until(
            lambda: (
                values(p.east, "credits") and len(values(p.east, "fees")) == 2 and len(values(p.east, "wages")) == 4
            ),
            "the markers",
        )
        restart_east(p, 1000)
        until(lambda: has_expired(p.east, "clerk"), "the expiry of a transactional ID")
        restart_east(p, 604_800_000)
        need(Wire(p.east, name="sleeper").start() == 0, "inconclusive: no last ID")
        p.act("stop", "east")
        p.command("failover", p.west)
        p.act("heal", "east")
        start_east(p, 1000)
        time.sleep(5)
        expect("an old writer's ID has expired before the rejoin", has_expired(p.east, "sleeper"), False)
        p.command("rejoin", p.east)

        listed = {each["transactional_id"]: each["records"] for each in lost(p, "west")[1]["transactions"]}
        expect("lost lists", listed, {"teller": 6, "slow": 1, "clerk": 2, "banker": 2})
        done = replay(p, "east", "west", "--transactional-id", "teller")
        expect("a replay by name", (done[0], values(p.west, "pay")), (0, payments))
        done = replay(p, "east", "west", "--transactional-id", "banker")
        expect("a transaction after a torn one", (done[0], values(p.west, "fees")), (1, ["whole"]))
        halves = ["--topic", "credits,debits", "--transactions", "committed", "--skip-peer", "--dry-run"]
        expect("a replay to the peer", replay(p, "east", "west", *halves), (1, {"not_whole": 1}))

        settle(p, "east")
        p.command("switchover", p.east)
        expect("a replay without the peer", replay(p, "east", "east", *halves), (1, {"not_whole": 1}))
        whole = ["--topic", "wages", "--transactions", "committed", "--skip-peer", "--dry-run"]
        expect("a start that its sequence proves", replay(p, "east", "east", *whole), (0, {"replayed": 2}))
        expect("the operator's word", replay(p, "east", "east", *halves, "--nothing-deleted"), (0, {"replayed": 1}))
        need(not wrong, "; ".join(wrong))
        return "each transaction keeps its name and its order, and none is torn"


main(check, mode="async")
