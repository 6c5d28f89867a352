"""The life of a tiered topic, with each cluster in its own bucket of an S3 server. It is linked with all its records in the
writer's store. Flips call no store. A writer whose standby is away keeps its segments until its disks are nearly full, and a
lossy failover then resets its partition.
"""

import shutil

from confluent_kafka import KafkaException

from books import come_back, create, fail_over, settle, stop_mirroring, values
from lib import admin, main, named, need, pair, say, until, write
from logs import configure, exported, named_in, state
from logs import create as create_on_east
from nodes import checked, link
from synchronous import await_zero_loss
from tiers import TIERED, add, await_freed, begin, objects, on_disk, reserve, s3, store, store_calls

HANG_MS = 600_000
OLD = [f"old{i}-" + "x" * 100_000 for i in range(60)]
AWAY, SUFFIX = named("away", 0, 200), named("suffix", 0, 200)


def says(cluster, code):
    return code in str(checked(cluster))


def has_event(p, cluster, kind):
    return f"'{kind}'" in str(p.command("history", cluster))


def need_whole(p, wanted):
    for name in ("east", "west"):
        await_freed(p, name, "cold")
        log = values(getattr(p, name), "cold")
        odd = [value[:10] for value in set(log) ^ set(wanted)]
        need(log == wanted, f"{name} has {len(log)} records for {len(wanted)}, and differs in {sorted(odd)[:5]}")


def link_an_archive(p):
    create_on_east(p, "cold", {**TIERED, "segment.bytes": str(1 << 20)})
    payer = begin(p.east, "payer")
    for at in range(0, len(OLD), 10):
        add(payer, "cold", OLD[at : at + 10])
        payer.commit_transaction(60)
        payer.begin_transaction()
    add(payer, "cold", ["aborted"])
    payer.abort_transaction(60)
    await_freed(p, "east", "cold")
    peers = [p.layout["clusters"][name]["peer"] for name in ("east", "west")]
    made = link(p, *peers, "--topics", "live", "--drop-in-use", "--vouch-producers-restarted")
    need(made.returncode == 0, f"inconclusive: {made.stderr}")
    create(p, "live")
    await_zero_loss(p)

    store(p, "east", delay_ms=HANG_MS)
    p.command("link alter", p.east, "--topics", "live|cold", "--drop-in-use")
    until(lambda: says(p.east, "remote-store"), "check names the hanging store")
    write(p.east, "live", ["while the store hangs"])
    store(p, "east", delay_ms=1000)
    until(lambda: objects("west", "cold"), "the standby uploads its first copy", 120)
    store(p, "east", fail_percent=20)
    settle(p, "west")
    store(p, "east")
    need_whole(p, OLD)


def need_refused(change, words):
    try:
        change()
    except KafkaException as refusal:
        need(words in str(refusal), f"the refusal is {refusal}")
    else:
        need(False, f"nothing said '{words}'")


def flip_without_stores(p):
    await_zero_loss(p)
    before = store_calls(p)
    p.command("switchover", p.west)
    await_zero_loss(p)
    need(fail_over(p, "west")["lossless"], "the failover was not lossless")
    come_back(p, "west")
    await_zero_loss(p)
    need(store_calls(p) == before, f"flips called the stores: {before}, and then {store_calls(p)}")


def write_past_the_disks(p, records):
    stop_mirroring(p, "east")
    stored = objects("east", "cold")
    disk = shutil.disk_usage(p.folder)
    reserve(p, "east", int(70 * disk.free / disk.total))
    write(p.east, "cold", records)
    until(lambda: says(p.east, "uploads-wait"), "check warns of the disk", 90)
    need(objects("east", "cold") == stored and on_disk(p, "east", "cold"), "the writer uploaded what the standby lacks")
    reserve(p, "east", 100)
    await_freed(p, "east", "cold")
    reserve(p, "east", 0)


def reset_after_a_lossy_failover(p):
    write_past_the_disks(p, SUFFIX)
    stored = objects("east", "cold")
    p.act("kill", "east")
    p.command("failover", p.west, "--accept-loss")
    write(p.west, "cold", ["new"])
    come_back(p, "east")
    settle(p, "east")
    need("cold" in named_in(p, p.east, "reset"), "the history has no reset")
    need(set(SUFFIX) <= set(exported(p.east)), "the quarantine lacks part of the suffix")
    need(not stored & objects("east", "cold"), "segments from before the reset are left")


def check():
    with s3() as on_s3, pair(*on_s3, "--tiered", "--no-link", brokers=2) as p:
        reserve(p, "east", 0)
        reserve(p, "west", 0)
        link_an_archive(p)
        say("the first copy is whole")
        client = admin(p.east)
        need_refused(lambda: client.delete_topics(["cold"])["cold"].result(30), "POLICY_VIOLATION")
        stop = {"remote.storage.enable": "false", "remote.log.delete.on.disable": "true"}
        need_refused(lambda: configure(p.east, "cold", stop), "exclude cold")
        flip_without_stores(p)
        say("flips called no store")

        write_past_the_disks(p, AWAY)
        until(lambda: has_event(p, p.east, "early-upload"), "the history names the early upload")
        p.act("heal", "east")
        settle(p, "west")
        need_whole(p, OLD + AWAY)
        say("the standby caught up from the writer's store")

        reset_after_a_lossy_failover(p)
        need_whole(p, [*OLD, *AWAY, "new"])
        p.command("switchover", p.east)
        p.act("stop", f"east/{state(p.east, 'cold').leader}")
        need(values(p.east, "cold") == [*OLD, *AWAY, "new"], "another replica of the reset partition differs")
        return "both clusters are whole"


main(check)
