"""West becomes the writer, and new instances take IDs over and commit there. East fails over and dies before west has
rejoined, so west takes the link back with all that it wrote. Its shadow of east's transaction log is older than that."""

from lib import attempt, main, need, pair, read, until
from settling import Payer


def check():
    with pair() as p:
        p.topics(pay=4)
        zombies = [Payer(p.east, f"twice-{version}", version, "pay") for version in (1, 2)]
        p.settle()
        p.command("switchover", p.west)
        names = [(name, version) for name in ("twice", "new") for version in (1, 2)]
        kept = [Payer(p.west, f"{name}-{v}", v, "pay", i).pay() for i, (name, v) in enumerate(names)]
        until(lambda: all(read(p.east, "pay", i) for i in range(4)), "the commits on the standby")
        until(lambda: p.command("status", p.east)["promotable"], "east is promotable")
        p.command("failover", p.east, "--depose-live-writer")
        p.act("kill", "east")

        # It is refused until west has missed east.
        take_back = ("failover", "--bootstrap-server", p.west, "--vouch-peer-dead")
        until(lambda: attempt(*take_back).returncode == 0, "the take-back")

        need(all(read(p.west, "pay", i) == ["r0"] for i in range(4)), "inconclusive: west has lost a commit")
        wrong = [fault for payer in kept for fault in payer.expect(p.west, survived=True)]
        wrong += [f"the fenced {zombie.name} can go on" for zombie in zombies if not zombie.is_fenced(p.west)]
        need(not wrong, wrong)
        live = kept[1]
        live.epoch += 1
        need(live.abort(p.west) == 0, "the live instance cannot abort")
        live.pay()
        return "every answer was true"


main(check, mode="async")
