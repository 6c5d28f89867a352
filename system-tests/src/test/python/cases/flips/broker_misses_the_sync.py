"""A broker of the standby is frozen during a lossless failover. It must sync its replica once it is back. If it loses those
records all the same and Kafka elects it, the whole replica must keep them, and open with them when it is elected."""

from confluent_kafka import ElectionType, TopicPartition

from files import batches, lose_tail, synced
from lib import admin, comes_true, main, named, need, pair, read, until, write
from logs import state
from nodes import acknowledged, nodes
from restores import await_problem
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", brokers=2) as p:
        whole, late = (node["log_dir"] for node in nodes(p, "west"))
        first = p.west.split(",")[0]
        p.topics(pay=1)
        write(p.east, "pay", named("p", 0, 20), **{"batch.num.messages": 1})
        await_zero_loss(p)
        p.act("kill", "east")
        p.act("pause", "west/202")
        need(p.command("failover", first)["lossless"], "inconclusive: the failover was not lossless")
        p.act("resume", "west/202")
        need(comes_true(lambda: synced(late, "pay") == [20]), "the woken broker has not synced its replica in a minute")

        until(lambda: len(state(first, "pay").isrs) == 2, "both replicas in sync")
        p.act("power-loss", "west/201")
        until(lambda: state(p.west, "pay").isrs == [202], "the woken broker leads")
        p.act("power-loss", "west/202")
        lose_tail(f"{late}/pay-0", 0.5)
        p.act("start", "west")
        await_problem(p.west, "writer-short", "pay-0")
        need(not acknowledged(p.west, "pay", 5), "the short leader takes writes")
        kept = len(list(batches(f"{whole}/pay-0")))
        need(kept == 20, f"the whole replica has followed the short one down to {kept} of 20 records")

        p.act("stop", "west/202")
        client = admin(first)

        def elects():
            client.elect_leaders(ElectionType.UNCLEAN, [TopicPartition("pay", 0)]).result(30)
            return state(first, "pay").leader == 201

        until(elects, "the whole replica leads")
        p.act("start", "west/202")
        p.command("link accept-restore", first)
        need(read(first, "pay") == named("p", 0, 20), "the whole replica opened without some records")
        return "the whole replica kept all that was confirmed"


main(check)
