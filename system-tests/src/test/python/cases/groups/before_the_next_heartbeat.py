"""Three Java members are busy with a record that a failover loses, and go on before a heartbeat has told them of their
dismissal. One commits, seeks back to its record when that fails, and must read the new log in order. Another asks for
its committed offsets after a newcomer has formed its group again, and must get no fatal error.
The third seeks back without a commit, which is an open bug. A long heartbeat interval widens the race."""

from lib import Java, main, named, need, pair, say, until, write
from polling import Polling, stored

SETTINGS = (
    "group.consumer.heartbeat.interval.ms=40000",
    "group.consumer.max.heartbeat.interval.ms=40000",
    "group.consumer.session.timeout.ms=180000",
    "group.consumer.max.session.timeout.ms=180000",
    # So that the first heartbeat brings the assignment.
    "group.consumer.assignment.interval.ms=0",
    "group.consumer.assignor.offload.enable=false",
)


def starting(prefix, member):
    return [line for line in member.lines if line.startswith(prefix)]


def check():
    with pair("--combined", *(word for setting in SETTINGS for word in ("--set", setting))) as p:
        p.topics(t=1, other=1)
        write(p.east, "t", named("old", 0, 5))
        members = {group: Java(p, group, "Retrier", p.clients, group) for group in ("seeks", "asks", "retries")}
        until(lambda: all(stored(p.west, group, "t") == 5 for group in members), "the commits on the standby", 180)
        p.settle()
        p.lag()
        write(p.east, "t", [*named("lost", 0, 5), "busy"])
        until(lambda: all("busy" in each.lines for each in members.values()), "all are busy", 120)
        p.fail_over()
        say("failed over")

        write(p.west, "t", named("new", 0, 20))
        settings = {"group.protocol": "consumer", "enable.partition.eof": True}
        newcomer = Polling(p.west, "asks", lambda c: c.subscribe(["other"]), **settings)
        until(lambda: newcomer.ended, "the group is formed again", 120)
        for each in members.values():
            each.tell("go")
        say("go")
        seeks, asks, retries = members.values()
        until(lambda: starting("new", seeks) and starting("new", retries), "the members that seek read on", 120)
        until(lambda: starting("new", asks) or starting("threw", asks), "the member that asks has its answer", 120)
        say(seeks.lines, asks.lines)

        first = starting("new", seeks)[0]
        wrong = [f"after its seek it read {first} first"] * (first != "new0")
        wrong += [f"committed() {line}" for line in starting("threw", asks)[:1]]
        need(not wrong, "; ".join(wrong))
        first = starting("new", retries)[0]
        need(first == "new0", f"after a seek without a commit it read {first} first")
        return "all went on in order"


main(check, known=r"^after a seek without a commit it read new[1-9]\d* first$", race=True)
