"""Times two switchovers and a late failover of a wide, idle link, by its drivers' own logs. See wide.py for the size."""

import re
import time
from pathlib import Path

from lib import main, pair, say, twinlog
from synchronous import await_zero_loss
from wide import PARTITIONS, await_copies, create_topics, fill

TIMES = re.compile(r"(Flip|Mirror) times: .* generation=(\d+) .*\{(.*)}")


def flip(command, cluster):
    twinlog(command, "--bootstrap-server", cluster)
    say(command)


def check():
    with pair("--no-light", brokers=3, rtt_ms=60, heap="4g") as p:
        create_topics(p)
        fill(p, 1, 100)
        say("filled")
        await_copies(p)
        await_zero_loss(p)
        say("level")
        for new, old in ((p.west, p.east), (p.east, p.west)):
            flip("switchover", new)
            await_copies(p, old)
        p.act("kill", "east")
        time.sleep(5)
        flip("failover", p.west)
        logs = "".join(log.read_text(errors="replace") for log in Path(p.folder).glob("*/*/node.log"))
        # Of the mirrors, only one broker's.
        lines = {(generation, kind, "handover" in ms): ms for kind, generation, ms in TIMES.findall(logs)}
        for (generation, *_), ms in sorted(lines.items()):
            print(generation, ms)
        return f"{len(PARTITIONS)} partitions flipped"


main(check)
