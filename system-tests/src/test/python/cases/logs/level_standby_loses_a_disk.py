"""The writer of a synchronous link dies, and one of the standby's two brokers comes back on an old disk. It has the only
replica of a copy, which now lacks acknowledged records. No failover may pass for lossless, also after a further restart."""

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, named, need, pair, until, write
from logs import extent, state
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", brokers=2) as p:
        create_topic(admin(p.east), NewTopic("t", 1, replica_assignment=[[102]], config={"min.insync.replicas": "1"}))
        write(p.east, "t", named("a", 0, 10))
        await_zero_loss(p)
        holder = f"west/{state(p.west, 't').leader}"
        p.act("backup", holder)
        write(p.east, "t", named("b", 0, 10))
        await_zero_loss(p)
        p.act("kill", "east")
        p.act("restore", holder)
        p.act("start", holder)
        until(lambda: state(p.west, "t").leader > 0, "a leader")
        need(extent(p.west, "t")[1] <= 10, "inconclusive: the old disk has the records")

        def stopped_being_level():
            return any("may lack records" in event["summary"] for event in p.command("history", p.west)["events"])

        until(stopped_being_level, "the standby stores that it is not level")
        p.act("stop", holder)
        p.act("start", holder)
        done = attempt("failover", "--bootstrap-server", p.west)
        need(done.returncode == 1 and "--accept-loss" in done.stderr, f"the failover: {done.stdout} {done.stderr}")
        return "the failover was refused"


main(check)
