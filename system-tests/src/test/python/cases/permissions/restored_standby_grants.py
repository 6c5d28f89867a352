"""A grant is revoked on both clusters. The standby is then restored from an earlier backup, behind a cut line. The user
must not read it; and once the line is back, the revocation must apply again."""

import time

from lib import main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        keys.set_password("east", "alice", PASSWORD)
        keys.grant("east", "alice", "TOPIC", "eu.pay", "READ")
        linked(keys)
        crossed(keys, "alice")
        need(reads(keys, "west", "alice", "eu.pay"), "inconclusive: the grant does not apply")
        p.act("backup", "west")
        # A backup from the standby's last two stamps passes for new, and nothing shows the stamp.
        time.sleep(4)
        keys.revoke("east", "alice")
        until(lambda: not reads(keys, "west", "alice", "eu.pay"), "the revocation crosses")
        p.lag()
        p.act("restore", "west")
        p.act("start", "west")
        need(not reads(keys, "west", "alice", "eu.pay", silence=10), "the restored standby served a revoked user")
        p.act("heal", "east")
        until(lambda: not reads(keys, "west", "alice", "eu.pay"), "the revocation applies again")
        keys.grant("east", "alice", "TOPIC", "eu.pay", "READ")
        until(lambda: reads(keys, "west", "alice", "eu.pay"), "the standby serves again")
        return "the revocation held"


main(check, mode="async")
