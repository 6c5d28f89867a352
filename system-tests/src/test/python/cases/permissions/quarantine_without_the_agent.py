"""The agent is removed, and Twinlog's topics are left. A grant on every topic must not read them.
While the cluster has a link, or has none of those topics, it must have no ACL of Twinlog's."""

from pathlib import Path

from lib import admin, main, pair, until, write
from nodes import nodes, restart
from rights import may_read
from stock import ENFORCING, acl, acls, need_all, soon

GRANT, DENIAL = "allow * all topic *", "deny * read topic __twinlog+"


def check():
    with pair("--combined", *ENFORCING, rtt_ms=0) as p:
        east, west = admin(p.east), admin(p.west)
        p.topics(t=1)
        write(p.east, "t", ["x"])
        east.create_acls([acl(GRANT)])[acl(GRANT)].result(30)
        until(lambda: GRANT in acls(west), "the grant crosses")
        checks = {"a linked cluster has more ACLs": acls(east) == acls(west) == {GRANT}}
        p.command("link delete", p.east)
        soon(lambda: DENIAL in acls(east) & acls(west), 15)

        for done in west.delete_topics(["__twinlog_history", "__twinlog_quarantine"]).values():
            done.result(30)
        checks["a denial outlasts Twinlog's topics"] = soon(lambda: acls(west) == {GRANT})

        Path(nodes(p, "east")[0]["dir"], "twinlog.properties").unlink()
        restart(p, "east")
        checks["the grant reads nothing"] = may_read(p.east, "t")
        checks["the grant reads the quarantine"] = may_read(p.east, "__twinlog_quarantine") is False
        need_all(checks)
        east.delete_topics(["__twinlog_quarantine"])["__twinlog_quarantine"].result(30)
        return "plain Kafka refuses to read the quarantine, and deletes it"


main(check)
