"""The new writer loses power just after a lossless failover, and must have all that was confirmed. It must also sync
that when it is disarmed, and when it degrades."""

from books import come_back, fail_over
from files import synced
from lib import committed, main, named, need, pair, read, until, write
from logs import commit
from nodes import nodes
from synchronous import await_zero_loss
from wire import Wire

PARTS, EACH = 4, 50


def write_round(servers, number):
    for partition in range(PARTS):
        write(servers, "pay", named("p", number * EACH, (number + 1) * EACH), partition, **{"batch.num.messages": 1})


def check():
    with pair("--mode", "sync", "--combined") as p:
        disk = nodes(p, "west")[0]["log_dir"]
        p.topics(pay=PARTS)
        zombie, successor = Wire(p.east, name="teller"), Wire(p.east, name="teller")
        need(zombie.start() == successor.start() == 0, "inconclusive: no start")
        commit(p.east, "books", "pay", 0)
        await_zero_loss(p)
        write_round(p.east, 0)
        commit(p.east, "books", "pay", 7)
        await_zero_loss(p)
        need(fail_over(p, "east")["lossless"], "inconclusive: the failover was not lossless")
        p.act("power-loss", "west")
        need(
            synced(disk, "pay") == [EACH] * PARTS,
            f"the new writer opened with {synced(disk, 'pay')} of {EACH} records synced",
        )
        p.act("start", "west")
        until(lambda: p.command("status", p.west)["takes_writes"], "the new writer")
        for partition in range(PARTS):
            need(read(p.west, "pay", partition) == named("p", 0, EACH), f"pay-{partition} has lost records")
        need(committed(p.west, "books", "pay") == 7, "a commit is gone")
        third = Wire(p.west, name="teller")
        need(
            third.start() == 0 and (third.producer_id, third.epoch) == (successor.producer_id, successor.epoch + 1),
            "a start is gone",
        )

        come_back(p, "east")
        await_zero_loss(p)
        write_round(p.west, 1)
        p.command("link disarm", p.west)
        until(lambda: synced(disk, "pay") == [2 * EACH] * PARTS, "a sync after the disarming")
        p.command("link arm", p.west)

        await_zero_loss(p)
        write_round(p.west, 2)
        await_zero_loss(p)
        p.act("kill", "east")
        write(p.west, "pay", ["alone"])
        until(lambda: min(synced(disk, "pay")) >= 3 * EACH, "a sync after the degrading")
        return "all that was confirmed was synced"


main(check)
