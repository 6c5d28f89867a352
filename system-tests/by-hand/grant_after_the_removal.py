"""The agent is removed, and Twinlog's topics are left. A grant on every topic that is made only then must not read them."""

import time
from pathlib import Path

from lib import main, need, pair, until
from nodes import nodes, restart
from rights import PASSWORD, reads, topic
from secured import Keys


def check():
    with pair("--combined", "--secured", rtt_ms=0) as p:
        keys = Keys(p)
        topic(keys, "east", "t", ["x"])
        keys.set_password("east", "late", PASSWORD)
        p.command("link delete", p.east, *keys.operator)
        for holder_of_a_wildcard in ("twinlog", "operator", "application"):
            keys.revoke("east", holder_of_a_wildcard)
        time.sleep(5)  # Long enough for the agent to take away a denial that only those grants called for.
        Path(nodes(p, "east")[0]["dir"], "twinlog.properties").unlink()
        restart(p, "east")
        keys.grant("east", "late", "TOPIC", "*", "READ")
        until(lambda: reads(keys, "east", "late", "t"), "the grant applies")
        need(reads(keys, "east", "late", "__twinlog_history") is None, "the grant reads Twinlog's history")
        return "plain Kafka refuses the later grant"


main(check)
