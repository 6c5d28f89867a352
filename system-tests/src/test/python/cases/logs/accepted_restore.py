"""The writer is restored from a backup that is two leader epochs old, and the operator accepts that.

All that the backup lacks must go to the standby's quarantine: also of a partition that was added since (`grown`), and at
offsets that the restored writer has issued again and deleted (`deleted`). A switchover must then keep every later commit.
"""

from confluent_kafka.admin import NewPartitions

from lib import admin, committed, main, named, need, pair, read, until, write
from logs import (
    await_marks,
    await_ready,
    commit,
    exported,
    extent,
    state,
    transact,
    trim,
)
from nodes import checked, restart

PAID = ("t", "u")


def check():
    with pair() as p:
        p.topics(t=1, u=1, grown=1, deleted=1)
        transact(p.east, PAID, named("base", 0, 5))
        commit(p.east, "g", "t", 4)
        p.settle()
        p.act("backup", "east")
        restart(p, "east", "east")
        east = admin(p.east)
        east.create_partitions([NewPartitions("grown", 2)])["grown"].result(30)
        until(lambda: len(admin(p.west).list_topics(timeout=10).topics["grown"].partitions) == 2, "the new partition")
        write(p.east, "grown", named("grown", 0, 50), 1)
        write(p.east, "deleted", named("deleted", 0, 50))
        transact(p.east, PAID, named("discarded", 0, 10))
        commit(p.east, "g", "t", 20)
        await_marks(p.east, p.west, PAID)
        until(lambda: extent(p.west, "grown", 1)[1] == extent(p.west, "deleted")[1] == 50, "the standby has all")

        p.act("restore", "east")
        p.lag()
        p.act("start", "east")
        until(lambda: state(p.east, "deleted").leader > 0, "a leader")
        write(p.east, "deleted", named("again", 0, 100), **{"enable.idempotence": False})
        trim(p.east, "deleted", 80)
        p.act("heal", "east")
        until(lambda: "writer-restored" in checked(p.east)[1], "the restore is noticed")
        p.command("link accept-restore", p.east)
        until(lambda: extent(p.west, "t") == extent(p.east, "t"), "the standby has followed")
        transact(p.east, PAID, named("after", 0, 30))
        commit(p.east, "g", "t", 60)
        await_ready(p.west)

        losing = named("grown", 0, 50) + named("deleted", 0, 50) + named("discarded", 0, 10)
        gone = set(losing) - set(exported(p.west))
        need(not gone, f"{len(gone)} of the standby's records are in no quarantine, such as {min(gone, default='')}")
        p.command("switchover", p.west)
        for topic in PAID:
            log = read(p.west, topic)
            need(log == named("base", 0, 5) + named("after", 0, 30), f"the switchover left {len(log)} of 35 commits")
        need(committed(p.west, "g", "t") == 60, "the group's offset did not cross")
        need(len(admin(p.west).list_topics(timeout=10).topics["grown"].partitions) == 1, "the added partition is back")
        return "the standby followed the restored writer, and the switchover lost nothing"


main(check)
