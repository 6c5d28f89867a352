"""An isolated synchronous writer goes on alone, on a false word that its standby is dead. The standby cannot know, and judges
its failover lossless. After the rejoin `lost` must count what the old writer acknowledged, and a replay must put it back."""

from books import brief, come_back, create, fail_over, lost, replay, values
from lib import attempt, main, named, need, pair, until, write
from synchronous import make_synchronous


def check():
    with pair("--combined") as p:
        create(p, "pay")
        make_synchronous(p, "1s")
        p.act("isolate", "east")
        alone = ["continue-alone", "--bootstrap-server", p.east, "--vouch-peer-dead"]
        until(lambda: attempt(*alone).returncode == 0, "the writer to go on alone")
        write(p.east, "pay", named("p", 0, 10), **{"enable.idempotence": True})
        need(fail_over(p, "east")["lossless"], "inconclusive: the failover was not judged lossless")

        need(not come_back(p, "east")["lossless"], "the rejoin says that its suffix was never acknowledged")
        report = lost(p, "west")[1]
        need(report["records"] == 10 and not report["lossless"], f"lost gives {brief(report)}")
        outcome = replay(p, "east", "west", "--all")
        need(values(p.west, "pay") == named("p", 0, 10), f"the replay gives {outcome}")
        return "the acknowledged records are listed and put back"


main(check, mode="async")
