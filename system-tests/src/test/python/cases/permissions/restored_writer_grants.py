"""A grant is revoked on both clusters. The writer is then restored from an earlier backup, with its records unchanged, and
at first cannot log in to the standby. It must not serve them before the revocation has come back. The link is
asynchronous, since the other kind also holds its answers meanwhile."""

import time
from pathlib import Path

from lib import main, need, pair, until
from nodes import configure, nodes
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        for user in "kept", "eve":
            keys.set_password("east", user, PASSWORD)
            keys.grant("east", user, "TOPIC", "eu.pay", "READ")
        linked(keys, "eu", "east", "west", "--mode", "async")
        p.act("backup", "east")
        keys.revoke("east", "eve")
        crossed(keys, "eve")
        time.sleep(4)  # for the stamps that tell the backup from the present
        p.act("restore", "east")
        settings = Path(nodes(p, "east")[0]["dir"], "twinlog.properties")
        right = settings.read_text()
        configure(nodes(p, "east")[0], {"peer.security.protocol": "PLAINTEXT"}, settings.name)
        p.act("start", "east")
        need(not reads(keys, "east", "eve", "eu.pay", silence=20), "the restored writer served a revoked user")
        settings.write_text(right)
        until(lambda: reads(keys, "east", "kept", "eu.pay", silence=10), "the writer serves again", 120)
        need(not reads(keys, "east", "eve", "eu.pay"), "the writer serves again without the revocation")
        return "the revocation came back first"


main(check)
