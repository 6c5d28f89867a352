"""One broker of the writer loses power and the tail of a log, and the line is cut. A client writes to a sound partition on the
other broker, both while the first is down and after its return. That must not degrade the link, since only the standby has
the lost records, and the failover that keeps them must stay lossless. But a partition that went offline while the standby was
there, in order or in a crash, stops no other when the line is cut later. So one that goes offline in order must be on its disk
by then."""

import os
import signal
import time
from pathlib import Path

from confluent_kafka.admin import NewTopic

from files import lose_tail, synced
from lib import admin, create_topic, main, missing, named, need, pair, read, until, write
from nodes import acknowledged, checked, nodes, pids
from synchronous import await_zero_loss, make_synchronous


def check_power_loss_in_a_stop(p, sound, struck):
    paid, watcher = named("s", 0, 100), admin(f"127.0.0.1:{sound['ports']['DIRECT']}")
    write(p.east, "stopped", paid, **{"batch.num.messages": 10})
    pid = pids(p, "east")[1]
    os.kill(pid, signal.SIGTERM)
    while watcher.list_topics("stopped", 10).topics["stopped"].partitions[0].leader >= 0:
        time.sleep(0.005)
    os.kill(pid, signal.SIGKILL)
    need(not Path(struck["log_dir"], ".kafka_cleanshutdown").exists(), "inconclusive: the broker had finished stopping")
    need(synced(struck["log_dir"], "stopped") == [len(paid)], "a log went offline in order before it was synced")
    p.act("power-loss", f"east/{struck['id']}")
    p.act("start", f"east/{struck['id']}")
    need(read(p.east, "stopped") == paid, "a loss of power in an orderly stop took records")
    await_zero_loss(p)


def check():
    with pair("--mode", "sync", brokers=2) as p:
        sound, struck = nodes(p, "east")
        for name, node in (("other", sound), ("pay", struck), ("stopped", struck)):
            create_topic(admin(p.east), NewTopic(name, 1, replica_assignment=[[node["id"]]]))
        write(p.east, "other", ["before"])
        await_zero_loss(p)
        check_power_loss_in_a_stop(p, sound, struck)
        p.act("stop", f"east/{struck['id']}")
        p.lag()
        need(acknowledged(p.east, "other", 60), "a broker that stopped in order kept the link from degrading")
        p.act("heal", "east")
        p.act("start", f"east/{struck['id']}")
        await_zero_loss(p)

        p.act("kill", f"east/{struck['id']}")
        until(lambda: "leaderless" in checked(p.east)[1], "the crash is noticed")
        time.sleep(5)
        p.lag()
        need(acknowledged(p.east, "other", 40), "a partition that was offline already kept the link from degrading")
        p.act("heal", "east")
        p.act("start", f"east/{struck['id']}")
        await_zero_loss(p)

        # A slow machine must not degrade the link before the fault.
        make_synchronous(p, "never")
        paid = named("p", 0, 100)
        write(p.east, "other", ["first"])
        write(p.east, "pay", paid, **{"batch.num.messages": 10})
        await_zero_loss(p)

        p.act("power-loss", f"east/{struck['id']}")
        if any(file.stat().st_size for file in Path(struck["log_dir"]).glob("pay-0/*.log")):
            lose_tail(f"{struck['log_dir']}/pay-0", 0.5)
        p.lag()
        p.command("link alter", p.east, "--degrade-after", "1s")
        need(not acknowledged(p.east, "other", 12), "the link degraded while a log had no leader")
        p.act("start", f"east/{struck['id']}")
        until(lambda: "writer-in-doubt" in checked(p.east)[1], "the log is closed", 90)
        need(not acknowledged(p.east, "other", 5), "the link degraded while a log was in doubt")
        need("writes-wait" in checked(p.east)[1], "check does not say that writes wait")

        report = p.command("failover", p.west, "--depose-live-writer")
        gone = missing(paid, read(p.west, "pay"))
        need(report["lossless"] and not gone, f"the failover lost records: {gone}")
        return "the writer waited, and the failover kept every record"


main(check)
