"""Four links from east to west, of which two are paused, flip one after another. Whichever flips last, a repeated commit
must get the answer that its own link's cut gives, and a fenced instance must stay fenced."""

from lib import main, need, pair, read, until
from settling import Payer, links


def check():
    with pair("--no-link") as p:
        links(p, 2, "slow", "moved", "fast", "stale")
        zombies = [Payer(p.east, f"twice-{version}", version, "fast") for version in (1, 2)]
        for version in (1, 2):
            Payer(p.east, f"early-{version}", version, "stale", version - 1).pay()
        until(lambda: read(p.west, "stale", 0) and read(p.west, "stale", 1), "the first commits on the standby")
        for name in ("slow", "stale"):
            p.command("link pause", p.east, "--link", name)
            until(lambda name=name: p.command("status", p.west, "--link", name)["paused"], f"{name} is paused")
        lost = [Payer(p.east, f"lost-{version}", version, "slow").pay() for version in (1, 2)]
        wrong = []

        def judge(after, kept=()):
            found = [fault for payer in lost for fault in payer.expect(p.west, survived=False)]
            found += [fault for payer in kept for fault in payer.expect(p.west, survived=True)]
            wrong.extend(f"after {after}, {fault}" for fault in found)

        p.command("failover", p.west, "--link", "slow", "--depose-live-writer")
        need(read(p.west, "slow") == [], "inconclusive: the paused link has mirrored")
        judge("its own failover")
        p.command("switchover", p.west, "--link", "moved")
        judge("another link's switchover")

        kept = [Payer(p.east, f"twice-{version}", version, "fast", version - 1).pay() for version in (1, 2)]
        until(lambda: read(p.west, "fast", 0) and read(p.west, "fast", 1), "the commits on the standby")
        p.act("kill", "east")
        p.command("failover", p.west, "--link", "fast")
        judge("the failover of a link in step", kept)
        p.command("failover", p.west, "--link", "stale")
        judge("the failover of a link that lags", kept)
        wrong += [f"the fenced {zombie.name} can go on" for zombie in zombies if not zombie.is_fenced(p.west)]
        need(not wrong, wrong)

        need(lost[1].abort(p.west) == 0, "the producer of a lost commit cannot abort")
        lost[1].pay()
        until(lambda: read(p.west, "slow") == ["r0"], "its next commit")
        return "every answer was true"


main(check, mode="async")
