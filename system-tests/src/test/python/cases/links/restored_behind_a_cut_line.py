"""The writer restarts, and is then restored from a backup, while the standby cannot reach it.

After the restart it must write under the witness's leases. After the restore it must take no write at offsets that the standby
holds. Once the line is back, a partition that does not differ goes on.
"""

import time

from lib import main, named, need, pair, read, until, write
from nodes import acknowledged, checked


def check():
    with pair() as p:
        p.topics(t=1, idle=1)
        write(p.east, "idle", ["same"])
        write(p.east, "t", named("base", 0, 10))
        p.act("backup", "east")
        write(p.east, "t", named("before", 0, 100))
        p.settle()
        time.sleep(3)  # A backup from the standby's last second is another case.

        p.act("kill", "east")
        p.lag()
        p.act("start", "east")
        need(acknowledged(p.east, "t", 40), "a writer that only restarted takes no writes behind a cut line")

        p.act("restore", "east")
        p.act("start", "east")
        until(lambda: p.command("status", p.east)["takes_writes"], "the restored writer has a lease")
        taken = acknowledged(p.east, "t", 5)
        need(not taken, f"the restored writer acknowledged offsets {taken}, where the standby holds other records")
        need("writer-restored" in checked(p.east)[1], "the restored writer does not say why it takes no writes")

        p.act("heal", "east")
        need(acknowledged(p.east, "idle", 40), "a partition that does not differ stays closed")
        need(not acknowledged(p.east, "t", 3), "a partition that differs takes writes")
        need(len(read(p.west, "t")) == 110, "the standby has not kept its copy")
        p.command("link accept-restore", p.east)
        need(acknowledged(p.east, "t", 40), "the writer takes no writes after the operator has chosen it")
        return "the restarted writer wrote, and the restored one waited"


main(check, mode="async")
