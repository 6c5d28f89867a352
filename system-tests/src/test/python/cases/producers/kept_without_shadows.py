"""The new writer dies after a link's first switchover, before the old one has any shadow. A transaction of a kept ID holds
offsets, and the link has only some groups. The failover must judge it by the old writer's own log, and keep it."""

from lib import main, need, pair, read, until
from misspelling import before_west
from nodes import SPARE
from polling import stored
from synchronous import await_zero_loss, make_synchronous
from txns import Txns


def check():
    with pair("--combined") as p:
        line = before_west(p)
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        p.command("link alter", p.east, "--keep-transactions", "sink", "--exclude-groups", "other")
        p.topics(pay=1)
        await_zero_loss(p)
        make_synchronous(p, "never")
        java = Txns(p, servers=p.east)
        java.must("sink init sink transaction.timeout.ms=600000", "sink begin", "sink send pay r", "sink offsets pay 1")

        line.hidden = {b"ReadCoordinatorLogs", b"ReadCatalog"}
        p.command("switchover", p.west)
        p.act("kill", "west")
        need(p.command("failover", p.east)["lossless"], "inconclusive: the failover was lossy")
        need(java.ask("sink commit") == "ok", f"the kept transaction cannot commit: {java.lines[-1]}")
        until(lambda: read(p.east, "pay") == ["r"], "its record")
        until(lambda: stored(p.east, "sink", "pay") == 1, "its offset")
        return "it went on"


main(check)
