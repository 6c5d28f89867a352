"""The standby is restored from a backup older than its link, the writer cannot reach it, and `link.id` is not set.

It should acknowledge no write beside the writer. It must close once the writer reaches it.
"""

from lib import main, need, pair, twinlog, until
from nodes import acknowledged, configure, link, nodes


def check():
    with pair("--no-link") as p:
        for side in (p.east, p.west):
            twinlog("open", "--bootstrap-server", side)
        p.act("backup", "west")
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
        need(made.returncode == 0, f"inconclusive: {made.stderr}")
        p.topics(t=1)
        p.act("restore", "west")
        p.lag()
        configure(nodes(p, "west")[0], {"auto.create.topics.enable": "true"})
        p.act("start", "west")
        both = acknowledged(p.west, "t", 30) and acknowledged(p.east, "t", 30)
        p.act("heal", "east")
        until(lambda: not acknowledged(p.west, "t", 4), "the backup closes once the writer reaches it")
        need(not both, "both clusters acknowledged a write behind the cut line")
        return "one writer"


main(check, known="both clusters acknowledged", mode="async")
