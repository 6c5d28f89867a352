"""The broker that holds a share group's state is down, so nobody knows how far the group has come. A switchover must give up
without sitting out its timeout. Once the broker is back, the next one must carry the group's start offset over."""

from confluent_kafka.admin import NewTopic

from lib import Java, admin, attempt, create_topic, main, named, need, pair, until, write
from nodes import Log, nodes

STATE = "__share_group_state"
SHARE = [
    f"--set=share.coordinator.state.topic.{name}=1" for name in ("replication.factor", "min.isr", "num.partitions")
]


def queue(p, servers, *steps):
    program = Java(p, "queue", "Queue", servers, *steps)
    until(lambda: "done" in program.lines, f"the share group's {steps}", 120)
    return program.lines


def check():
    with pair("--combined", "--mode", "sync", *SHARE, brokers=2) as p:
        leaves = nodes(p, "east")[1]
        create_topic(admin(p.east), NewTopic(STATE, 1, replica_assignment=[[leaves["id"]]]))
        p.topics(t=1)
        write(p.east, "t", [*named("r", 0, 20), "end"])
        queue(p, p.east, "earliest", "read")
        # Kafka stores a start offset only with the next acknowledgement.
        write(p.east, "t", ["end"])
        start = queue(p, p.east, "read", "start")[-2]
        need(start != "start 0", "inconclusive: the group has not moved")
        p.act("stop", f"east/{leaves['id']}")
        p.settle()

        driver = Log(p, "east")
        refused = attempt("switchover", "--bootstrap-server", p.west, "--timeout", "10s")
        need(refused.returncode != 0, "the switchover did not wait for the share group")
        driver.wait_for("a share group's state has no leader")

        p.act("start", f"east/{leaves['id']}")
        p.settle()
        p.command("switchover", p.west)
        crossed = queue(p, p.west, "start")[0]
        need(crossed == start, f"the group had {start}, and now has {crossed}")
        return f"the group crossed with {start}"


main(check)
