"""A writer that is cut off stores a revocation, and never confirms it. After a lossless failover the operator repeats it at
the new writer, and later makes the grant again. That must outlast the old writer's return. CONTROL=1 asks only the new one."""

from pathlib import Path

from confluent_kafka.admin import AclBindingFilter

from lib import CONTROL, admin, main, need, pair, until
from nodes import nodes
from stock import AUTHORIZER, acl, acls
from synchronous import await_zero_loss

GRANT = "allow ann read topic pay"


def grant(client):
    client.create_acls([acl(GRANT)])[acl(GRANT)].result(60)
    until(lambda: GRANT in acls(client), "the grant applies")


def revoke(client):
    return next(iter(client.delete_acls([acl(GRANT, AclBindingFilter)]).values()))


def check():
    with pair("--combined", *AUTHORIZER) as p:
        p.topics(pay=1)
        east, west = admin(p.east), admin(p.west)
        grant(east)
        await_zero_loss(p)
        for site in "witness", "west":
            p.act("cut", "east", "--to", site)
        if not CONTROL:
            held, log = revoke(east), Path(nodes(p, "east")[0]["dir"], "node.log")
            until(lambda: "Replayed RemoveAccessControlEntryRecord" in log.read_text(), "the old writer stores it")
            need(not held.done() or held.exception(), "inconclusive: the revocation was confirmed")
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover lost something")
        revoke(west).result(60)
        grant(west)
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        await_zero_loss(p)
        east = admin(p.east)
        until(lambda: GRANT in acls(east) or GRANT not in acls(west), "the clusters agree")
        need(GRANT in acls(west) and GRANT in acls(east), "the old writer's return undid a confirmed grant")
        return "the grant stays"


main(check)
