"""Clients have a quota. `verify` may be slow, but must not call equal logs different."""

import subprocess

from books import answer, create, settle
from lib import JARS, PROGRAMS, main, need, pair, write

PARTITIONS = 16


def check():
    with pair("--combined") as p:
        create(p, "orders", PARTITIONS)
        for partition in range(PARTITIONS):
            write(p.east, "orders", ["x" * 10_000] * 150, partition)
        settle(p, "west")
        quota = [f"{PROGRAMS}/Quota.java", p.east, "1000000", "consumer_byte_rate"]
        subprocess.run(["java", "-cp", JARS, *quota], check=True, capture_output=True)
        code, verdict = answer("verify", "--bootstrap-server", p.west, "--wait", "2s")
        need(code == 0 and verdict["offsets"] == 150 * PARTITIONS, f"verify exits {code} with {str(verdict)[:400]}")
        return "the logs are the same"


main(check)
