"""Before the link both clusters issue the same producer ID, and the standby's producer sleeps through `link create`. Nothing
shows it, so the command must be refused, also when it is repeated, until the operator vouches. A producer that was
restarted meanwhile must be able to write after a switchover. One for which the word was false must not have its record
acknowledged as the other's retry, even once the link is gone."""

import struct

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, need, pair, until
from linking import await_ready
from nodes import link
from wire import OUT_OF_ORDER, Wire, text

OLD_EPOCH = 47
WORD = "--vouch-producers-restarted"


def idempotent(address):
    producer = Wire(address)
    need(producer.coordinate(22, 1, text(None) + struct.pack(">i", 0), 4) == 0, "inconclusive: no producer ID")
    producer.producer_id, producer.epoch = struct.unpack_from(">qh", producer.answer, 6)
    return producer


def answer(producer, partition):
    codes, final = [], (0, OLD_EPOCH, OUT_OF_ORDER)
    until(lambda: codes.append(producer.produce("pay", 0, partition)) or codes[-1] in final, "a final answer")
    return codes[-1]


def check():
    with pair("--no-link") as p:
        busy, idle = idempotent(p.east), idempotent(p.west)
        need(busy.producer_id == idle.producer_id, "inconclusive: the IDs differ")
        idle.socket.close()
        idle.move(p.west)
        create_topic(admin(p.east), NewTopic("pay", 2, 1))
        peers = [p.layout["clusters"][name]["peer"] for name in ("east", "west")]
        for more in (("--dry-run",), (), ()):
            done = link(p, *peers, *more)
            need(done.returncode == 1 and WORD in done.stderr, f"link create did not ask for the word: {done.stderr}")
        restarted = idempotent(p.west)
        need(link(p, *peers, WORD).returncode == 0, "the operator's word is no way on")
        await_ready(p.west, "main")
        until(lambda: busy.produce("pay", 0, 1) == 0, "the writer's record in its first epoch")
        busy.epoch += 1
        until(lambda: busy.produce("pay", 0) == 0, "the writer's record")
        p.command("switchover", p.west)
        idle.timestamp = busy.timestamp + 1
        need(answer(idle, 1) == OUT_OF_ORDER, "a record is taken for the other producer's retry")
        need(answer(restarted, 0) == 0, "the restarted producer is refused")
        until(lambda: p.command("status", p.east)["promotable"], "the old writer's rejoin")
        p.command("link delete", p.west)
        need(answer(idle, 1) == OUT_OF_ORDER, "without the link, a record is taken for the other producer's retry")
        busy.socket.close()
        west, east = reversed(peers)
        witness = [p.layout["clusters"][name]["witness_url"] for name in ("west", "east")]
        ends = ("--writer", west, "--standby", east, "--witness", witness[0], "--standby-witness", witness[1])
        again = attempt("link", "create", "--bootstrap-server", p.west, *ends)
        need(again.returncode == 0, f"the same pair needs the word again: {again.stderr}")
        return "the link needed the word once"


main(check, mode="async")
