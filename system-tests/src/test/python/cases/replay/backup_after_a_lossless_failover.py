"""After a lossless failover the dead region is replaced from a backup. Since that was taken, one topic was deleted, and the
oldest records of another. Nothing was lost, so `lost` must say so, and a replay must not bring the deleted records back."""

from books import brief, fail_over, lost, replay
from lib import admin, main, named, need, pair, read, until, write
from logs import extent, trim
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(expired=1, dropped=1)
        for topic in ("expired", "dropped"):
            write(p.east, topic, named("old", 0, 50))
        p.act("backup", "east")
        write(p.east, "expired", named("new", 0, 50))
        east = admin(p.east)
        east.delete_topics(["dropped"])["dropped"].result(60)
        trim(p.east, "expired", 70)
        until(lambda: extent(p.west, "expired") == (70, 100), "the deletion on the standby")
        await_zero_loss(p)
        need(fail_over(p, "east")["lossless"], "inconclusive: the failover was not lossless")

        p.act("restore", "east")
        p.act("start", "east")
        need(p.command("rejoin", p.east)["lossless"], "the rejoin says that acknowledged records were lost")
        code, report = lost(p, "west")
        need((code, report["records"], report["doubtful"]) == (0, 0, 0), f"lost gives {brief(report)}")
        outcome = replay(p, "east", "west", "--all")
        need(outcome[0] == 0 and read(p.west, "expired") == named("new", 20, 50), f"the replay gives {outcome}")
        return "the failover stays lossless"


main(check)
