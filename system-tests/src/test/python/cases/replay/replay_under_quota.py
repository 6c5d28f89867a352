"""The writer has a default client quota of 200 KB/s. A replay of 9 MB must be slowed down by it, and finish."""

import subprocess

from books import bulk, come_back, create, fail_over, replay, settle, stop_mirroring, values
from lib import CONTROL, JARS, PROGRAMS, main, need, pair

RECORDS = [f"{i}-" + "x" * 1000 for i in range(9000)]


def check():
    with pair() as p:
        create(p, "t")
        settle(p, "west")
        stop_mirroring(p, "east")
        bulk(p.east, "t", RECORDS)
        fail_over(p, "east")
        come_back(p, "east")
        if not CONTROL:
            subprocess.run(
                ["java", "-cp", JARS, f"{PROGRAMS}/Quota.java", p.west, "200000"], check=True, capture_output=True
            )
        done = replay(p, "east", "west", "--all")
        need(done == (0, {"replayed": len(RECORDS)}), f"the replay gives {done}")
        need(values(p.west, "t") == RECORDS, "the writer does not have each record once and in order")
        return "all are replayed"


main(check, known="The replay stopped", race=True)
