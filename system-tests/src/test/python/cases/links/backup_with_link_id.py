"""The standby is restored from a backup that is older than its link, and the writer cannot reach it.
`check` passes only once its broker's settings name the link.

It acknowledges no write beside the writer, says why, and serves again on the operator's word, also after a restart.
"""

from lib import attempt, main, need, pair, twinlog, until
from nodes import acknowledged, checked, configure, link, nodes, restart


def check():
    with pair("--no-link", link_id=True) as p:
        for side in (p.east, p.west):
            twinlog("open", "--bootstrap-server", side)
        p.act("backup", "west")
        made = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
        need(made.returncode == 0, f"inconclusive: {made.stderr}")
        link_id = p.command("link describe", p.east)["id"]
        p.topics(t=1)
        p.settle()
        for cluster in ("east", "west"):
            status, problems = checked(p.east)
            need(status and f"link.id={link_id}" in problems, f"check does not ask for link.id on {cluster}")
            configure(nodes(p, cluster)[0], {"link.id": link_id}, "twinlog.properties")
        until(lambda: checked(p.east)[0] == 0, "check passes")
        p.act("restore", "west")
        p.lag()
        configure(nodes(p, "west")[0], {"auto.create.topics.enable": "true"})
        p.act("start", "west")
        need(acknowledged(p.east, "t", 30), "inconclusive: the writer takes no write")
        need(not acknowledged(p.west, "t", 15), "both clusters acknowledged a write behind the cut line")
        said = attempt("status", "--bootstrap-server", p.west).stderr
        need("replace-standby" in said, f"status names no way on: {said}")
        need(p.command("open", p.west)["was_closed"], "open says that it was open already")
        restart(p, "west")
        need(acknowledged(p.west, "t", 60), "the operator's word does not open it")
        return "one writer"


main(check)
