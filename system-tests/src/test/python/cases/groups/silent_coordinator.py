"""After a lossy failover a dismissed Java member seeks back to a lost record, before a heartbeat has told it. The broker that
coordinates its group is frozen just then. The member must still read the new log in order."""

import struct
import time

from lib import Java, admin, main, named, need, pair, until, write
from synchronous import await_zero_loss
from wire import Wire, text

FIND_COORDINATOR = 10
SETTINGS = (
    *(f"--set=group.consumer.{most}heartbeat.interval.ms=50000" for most in ("", "max.")),
    *(f"--set=group.consumer.{most}session.timeout.ms=180000" for most in ("", "max.")),
    # So that the first heartbeat brings the assignment.
    "--set=group.consumer.assignment.interval.ms=0",
    "--set=group.consumer.assignor.offload.enable=false",
)


def coordinator(cluster, group):
    wire = Wire(cluster)
    until(lambda: wire.error(FIND_COORDINATOR, 0, text(group), 0) == 0, "a coordinator")
    return struct.unpack_from(">i", wire.answer, 2)[0]


def check():
    with pair("--mode", "sync", *SETTINGS, brokers=2) as p:
        p.topics(t=1)
        write(p.east, "t", named("old", 0, 5))
        await_zero_loss(p)
        leader = admin(p.west).list_topics("t", 20).topics["t"].partitions[0].leader
        group = next(name for name in named("retries", 0, 50) if coordinator(p.west, name) != leader)
        member = Java(p, "member", "Retrier", p.clients, group)
        until(lambda: "old4" in member.lines, "the member reads", 90)
        p.lag()
        write(p.east, "t", [*named("lost", 0, 5), "busy"])
        until(lambda: "busy" in member.lines, "the member is busy")
        p.act("kill", "east")
        p.command("failover", p.west, "--accept-loss")
        write(p.west, "t", named("new", 0, 20))
        silent = f"west/{coordinator(p.west, group)}"
        p.act("pause", silent)
        member.tell("go")
        time.sleep(2)
        p.act("resume", silent)
        until(lambda: any(line.startswith("new") for line in member.lines), "the member reads on", 120)
        first = next(line for line in member.lines if line.startswith("new"))
        need(first == "new0", f"the member read {first} before new0")
        return "the member read the new log in order"


main(check)
