"""The writer is restored from a backup, and the operator accepts that. All that the backup lacks must go to the standby's
quarantine: also of a partition that was added since (`grown`), and at offsets that the restored writer has issued again and
deleted before the standby looked (`deleted`).
"""

from confluent_kafka.admin import NewPartitions

from lib import admin, main, named, need, pair, until, write
from logs import await_ready, exported, extent, state, trim
from nodes import checked, restart
from restores import await_problem


def partitions(servers):
    return len(admin(servers).list_topics(timeout=10).topics["grown"].partitions)


def check():
    with pair() as p:
        p.topics(grown=1, deleted=1)
        write(p.east, "deleted", named("base", 0, 10))
        p.settle()
        p.act("backup", "east")
        east = admin(p.east)
        east.create_partitions([NewPartitions("grown", 2)])["grown"].result(30)
        until(lambda: partitions(p.west) == 2, "the new partition")
        write(p.east, "grown", named("grown", 0, 50), 1)
        write(p.east, "deleted", named("deleted", 0, 50))
        until(lambda: extent(p.west, "grown", 1)[1] == 50 and extent(p.west, "deleted")[1] == 60, "the standby has all")
        # The standby's counter must have passed the backup's, and rises once a second.
        p.settle()
        p.settle()

        p.act("restore", "east")
        # The witness would otherwise tell the restored writer what it is, and one acceptance would do.
        p.act("isolate", "east")
        p.act("start", "east")
        p.command("continue-alone", p.east, "--vouch-peer-dead")
        until(lambda: state(p.east, "deleted").leader > 0, "a leader")
        # It does not know that it is a backup, but its disks are in doubt.
        await_problem(p.east, "writer-in-doubt")
        p.command("link accept-restore", p.east)
        write(p.east, "deleted", named("again", 0, 100), **{"enable.idempotence": False})
        trim(p.east, "deleted", 80)
        # Its leader then no longer knows where its log ended after the restore.
        restart(p, "east")
        p.act("heal", "east")
        until(lambda: "writer-restored" in checked(p.east)[1], "the restore is noticed")
        p.command("link accept-restore", p.east)
        until(lambda: extent(p.west, "deleted") == (80, 110), "the standby has followed")
        await_ready(p.west)

        saved = set(exported(p.west))
        gone = {topic: len(set(named(topic, 0, 50)) - saved) for topic in ("grown", "deleted")}
        need(not any(gone.values()), f"of the standby's records, so many are in no quarantine: {gone}")
        p.command("switchover", p.west)
        need(partitions(p.west) == 1, "the added partition is back")
        return "all that the backup lacks is in quarantine"


main(check, mode="async")
