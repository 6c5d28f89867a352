"""The writer's broker goes down with its machine three times, with unclean elections off.

While it has lost nothing, it must open by itself once the standby has compared, and by one command behind a cut line. When it
comes back on an empty disk, the standby must keep every record and the group's offset, and a failover must open with them.
The shadows that are left from then must not close it after the switch back.
"""

from emptied import start_on_new_disk
from lib import committed, main, named, need, pair, read, until, write
from logs import await_ready, commit, exported
from nodes import acknowledged, checked, nodes, restart
from polling import stored
from restores import await_problem


def reboot(p):
    """A loss of power that spares every byte."""
    p.act("kill", "east/101")
    with open(nodes(p, "east")[0]["log_dir"] + "/twinlog-boot", "w") as boot:
        boot.write("an earlier boot")
    p.act("start", "east/101")


def check():
    with pair() as p:
        p.topics(pay=1)
        write(p.east, "pay", named("p", 0, 50))
        commit(p.east, "tellers", "pay", 50)
        p.settle()
        reboot(p)
        write(p.east, "pay", named("p", 50, 75))

        p.lag()
        reboot(p)
        await_problem(p.east, "writer-in-doubt")
        restart(p, "east")
        until(lambda: p.command("status", p.east)["takes_writes"], "a lease")
        need(not acknowledged(p.east, "pay", 3), "a clean restart ended the doubt")
        p.command("link accept-restore", p.east)
        write(p.east, "pay", named("p", 75, 100))
        commit(p.east, "tellers", "pay", 100)
        p.act("heal", "east")
        until(lambda: stored(p.west, "tellers", "pay") == 100, "the commit crosses")
        await_ready(p.west)

        p.act("wipe", "east/101")
        start_on_new_disk(p)
        await_problem(p.east, "writer-short", "pay-0", "__consumer_offsets-")
        await_problem(p.west, "copies-differ")
        for cluster in (p.east, p.west):
            code, problems = checked(cluster)
            need(code == 1 and "failover" in problems and "accept-restore" in problems, f"no way on: {problems}")
        need(not acknowledged(p.east, "pay", 3), "the empty log takes writes")
        need(not exported(p.west), "the standby has quarantined records")
        p.command("failover", p.west, "--depose-live-writer")
        need(read(p.west, "pay") == named("p", 0, 100), "the standby gave up records")
        need(committed(p.west, "tellers", "pay") == 100, "the standby gave up the group's offset")
        p.command("rejoin", p.east)
        until(lambda: read(p.east, "pay") == named("p", 0, 100), "the old writer has the records again")
        p.command("switchover", p.east)
        await_ready(p.west)
        need(committed(p.east, "tellers", "pay") == 100, "the offset did not come back")
        return "the standby was the last replica"


main(check, mode="async")
