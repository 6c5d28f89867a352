"""A lossless failover aborts the transactions of two version 1 producers, whose next requests are writes. Kafka Streams 3 goes on
only if it is told that it was fenced. Any other producer is asked to abort, and then goes on."""

from lib import main, need, pair, until
from synchronous import await_zero_loss
from wire import COORDINATOR_BUSY, NOT_LEADER, Wire

NOT_ENOUGH_REPLICAS, FENCED, ABORTABLE = 19, 47, 120


def final_answer(wire, sequence):
    codes, passing = [], (NOT_LEADER, NOT_ENOUGH_REPLICAS, *COORDINATOR_BUSY)
    until(lambda: codes.append(wire.produce("t", sequence)) or codes[-1] not in passing, "a final answer")
    return codes[-1]


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=1)
        streams, other = wires = [Wire(p.east, name=name, software="apache-kafka-java") for name in ("app", "other")]
        streams.client_id = "app-StreamThread-1-producer"
        for wire in wires:
            need(wire.start() == wire.add("t") == final_answer(wire, 0) == 0, "inconclusive: no open transaction")
        await_zero_loss(p)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was not lossless")
        for wire, right in ((streams, FENCED), (other, ABORTABLE)):
            wire.move(p.west)
            code = final_answer(wire, 1)
            need(code == right, f"{wire.client_id} got error {code}, and not {right}")
        need(other.end(False) == other.add("t") == final_answer(other, 1) == other.end(True) == 0, "it could not go on")
        return "Streams was fenced, and the other producer went on"


main(check)
