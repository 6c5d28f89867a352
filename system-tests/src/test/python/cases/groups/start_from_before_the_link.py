"""Members with "latest" run before the link is created, and never commit. At a switchover and a lossless failover they
must keep their start: they get each later record once, and none from before. Nor does the successor of one that
died before the switchover, and it skips nothing either."""

from lib import Java, main, named, need, pair, until, write
from linking import await_ready, create_topics, link
from polling import Polling, await_starts
from synchronous import await_zero_loss


def member(p, protocol):
    settings = {"group.protocol": protocol, "enable.auto.commit": False, "enable.partition.eof": True}
    # Before the link, the other cluster would answer for itself.
    return Polling(p.layout["clusters"]["east"]["clients"], protocol, lambda c: c.subscribe(["t"]), **settings)


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, "t")
        write(p.east, "t", named("old", 0, 10))
        members = {protocol: member(p, protocol) for protocol in ("classic", "consumer")}
        until(lambda: all(each.ended for each in members.values()), "their positions", 120)
        doomed = Java(p, "doomed", "Reader", p.east, "t", "group.id=replaced", "enable.auto.commit=false")
        until(lambda: "assigned" in doomed.lines, "the position of the member that dies", 120)
        link(p, "main", "--follow-listener", "CLIENTS")
        await_ready(p.west, "main")
        await_starts(p.east, [*members, "replaced"], 0)
        due = []
        for flip, writer, standby in (("switchover", p.east, p.west), ("failover", p.west, p.east)):
            for each in members.values():
                each.hold()
            due += [f"before the {flip}", f"after the {flip}"]
            write(writer, "t", due[-2:-1])
            await_ready(standby, "main")
            await_zero_loss(p)
            doomed.process.kill()
            if flip == "failover":
                p.act("kill", "west")
            p.command(flip, standby)
            write(standby, "t", due[-1:])
            if flip == "switchover":
                members["replaced"] = Polling(
                    p.clients,
                    "replaced",
                    lambda c: c.subscribe(["t"]),
                    **{"enable.auto.commit": False, "client.id": "successor"},
                )
            for each in members.values():
                each.busy = False
            until(lambda: all(due[-1] in each.seen for each in members.values()), f"the record after the {flip}", 120)
        wrong = {group: each.seen for group, each in members.items() if each.seen != due}
        need(not wrong, wrong)
        return "each member kept its start"


main(check)
