"""Behind a cut line, the standby is backed up, is given a denial, and is restored. It must not serve the denied user."""

import time

from lib import main, need, pair, until
from rights import PASSWORD, crossed, linked, reads, topic
from secured import Keys


def check():
    with pair("--secured", "--no-link", "--combined") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["payment"])
        linked(keys, "eu", "east", "west", "--mode", "sync")
        keys.set_password("east", "eve", PASSWORD)
        keys.grant("east", "eve", "TOPIC", "eu.pay", "READ")
        crossed(keys, "eve")
        p.lag()
        time.sleep(4)
        p.act("backup", "west")
        keys.grant("west", "eve", "TOPIC", "eu.pay", permission="DENY")
        until(lambda: not reads(keys, "west", "eve", "eu.pay"), "the denial applies")
        p.act("restore", "west")
        p.act("start", "west")
        need(not reads(keys, "west", "eve", "eu.pay", silence=40), "the restored standby served a denied user")
        return "the denial held"


main(check, known="the restored standby served a denied user", race=True)
