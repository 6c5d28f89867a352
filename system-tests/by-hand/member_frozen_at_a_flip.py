"""A member is frozen from a switchover until a newcomer has joined its group, for much less than its session. It should
keep its place, but looks like one that has died."""

import signal

from lib import Java, admin, comes_true, main, need, pair, patiently, until
from polling import Polling


def clients(servers):
    client = admin(servers)
    return [
        each.client_id for each in patiently(lambda: client.describe_consumer_groups(["g"])["g"].result(30)).members
    ]


def check():
    sessions = (f"--set=group.consumer.{name}session.timeout.ms=600000" for name in ("", "max."))
    with pair("--combined", *sessions) as p:
        p.topics(t=1)
        member = Java(
            p, "member", "Reader", p.clients, "t", "group.id=g", "group.protocol=consumer", "client.id=frozen"
        )
        until(lambda: "assigned" in member.lines, "its position", 120)
        member.process.send_signal(signal.SIGSTOP)
        p.command("switchover", p.west)
        need(clients(p.west) == ["frozen"], "the member did not cross")
        Polling(p.clients, "g", lambda c: c.subscribe(["t"]), **{"group.protocol": "consumer"})
        need(not comes_true(lambda: "frozen" not in clients(p.west), 20), "a living member was expelled")
        return "the member kept its place"


main(check, known="a living member was expelled")
