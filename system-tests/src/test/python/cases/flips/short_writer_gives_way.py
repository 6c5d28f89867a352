"""The only broker of a synchronous link's writer comes back on an empty disk, and takes a lease again. With automatic
failover on, the standby must take over by itself, with every acknowledged record and commit."""

from emptied import start_on_new_disk
from lib import committed, main, named, need, pair, read, until, write
from logs import commit
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync") as p:
        p.topics(pay=1)
        await_zero_loss(p)
        write(p.east, "pay", named("p", 0, 50))
        commit(p.east, "tellers", "pay", 50)
        await_zero_loss(p)
        p.act("wipe", "east/101")
        start_on_new_disk(p)
        until(lambda: p.command("status", p.east)["takes_writes"], "the writer has a lease again")
        # Turned on earlier, it would have failed over for the writer's silence.
        p.command("link alter", p.east, "--auto-failover", "on")
        until(lambda: p.command("status", p.west)["role"] == "writer", "the standby takes over", 90)
        need(read(p.west, "pay") == named("p", 0, 50), "acknowledged records are gone")
        need(committed(p.west, "tellers", "pay") == 50, "an acknowledged commit is gone")
        write(p.clients, "pay", ["after"])
        return "the standby took over, and lost nothing"


main(check)
