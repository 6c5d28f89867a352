"""A rejoin's dry run must not say that nothing would go while a partition has no leader. And when a backup of the new writer
later rejoins, after a switchover, `lost` must still account for the failover."""

from confluent_kafka.admin import NewTopic

from books import brief, lost
from lib import admin, create_topic, main, named, need, pair, until, write
from logs import state
from nodes import begin
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", brokers=2) as p:
        alone = NewTopic("orders", 1, replica_assignment=[[102]], config={"min.insync.replicas": "1"})
        create_topic(admin(p.east), alone)
        write(p.east, "orders", ["kept"])
        await_zero_loss(p)
        p.lag()
        write(p.east, "orders", named("lost", 0, 20))
        p.command("failover", p.west, "--depose-live-writer", "--accept-loss")
        p.act("heal", "east")
        until(lambda: p.command("status", p.east)["role"] != "writer", "the old writer hears of it")
        p.act("stop", "east/102")
        until(lambda: state(p.east, "orders").leader < 0, "no leader")

        dry_run = begin("rejoin", "--bootstrap-server", p.east, "--dry-run")
        need(any("orders-0" in line for line in dry_run.stdout), "the dry run says nothing of 20 records that would go")
        p.act("start", "east/102")
        said = dry_run.stdout.read()
        need("20 in all" in said, f"the dry run does not list them once they have a leader: {said[-600:]}")

        p.command("rejoin", p.east)
        p.act("backup", "west")
        await_zero_loss(p)
        p.command("switchover", p.east)
        await_zero_loss(p)
        p.act("restore", "west")
        p.act("start", "west")
        p.command("rejoin", p.west)
        _, report = lost(p, "east")
        need(report["records"] == 20, f"lost takes a switchover for the last failover: {brief(report)}")
        return "the dry run waited for the partition, and lost still accounts for the failover"


main(check)
