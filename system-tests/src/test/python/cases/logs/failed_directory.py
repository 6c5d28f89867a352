"""A log directory of the writer fails behind a cut line, and is mounted again without its unsynced end. The machine stays up.
The partition must stay closed, whether the broker went on without that disk and was killed, or halted with its last."""

import glob
import os

from files import lose_tail
from lib import main, named, need, pair, read, until, write
from logs import state
from nodes import Log, acknowledged, nodes
from restores import await_problem
from synchronous import await_zero_loss


def fail_and_mount_again(p, disks, logged):
    log = Log(p, "east")
    for disk in disks:
        os.rename(disk, f"{disk}.away")
        open(disk, "w").close()
    log.wait_for(logged)
    p.act("kill", "east/101")
    for disk in disks:
        os.remove(disk)
        os.rename(f"{disk}.away", disk)


def check():
    with pair("--mode", "sync", "--log-dirs", 2) as p:
        disks = nodes(p, "east")[0]["log_dirs"]
        p.topics(killed=1, halted=1)
        for topic, failing, logged in (
            ("killed", disks[1:], "Stopping serving logs"),
            ("halted", disks, "Shutdown broker because"),
        ):
            write(p.east, topic, named("r", 0, 20), **{"batch.num.messages": 1})
            await_zero_loss(p)
            p.lag()
            fail_and_mount_again(p, failing, logged)
            (folder,) = (folder for disk in disks for folder in glob.glob(f"{disk}/{topic}-0"))
            lose_tail(folder, 0.5)
            p.act("start", "east/101")
            until(lambda: state(p.east, topic).leader >= 0 and p.command("status", p.east)["takes_writes"], "a leader")
            used = acknowledged(p.east, topic, 15)
            need(not used, f"{topic}: the writer has acknowledged another record at offset {used}")

            p.act("heal", "east")
            await_problem(p.east, "writer-short", f"{topic}-0")
            need(read(p.west, topic) == named("r", 0, 20), f"{topic}: the standby has dropped records")
            p.command("link accept-restore", p.east)
        return "both partitions stayed closed until the operator chose"


main(check)
