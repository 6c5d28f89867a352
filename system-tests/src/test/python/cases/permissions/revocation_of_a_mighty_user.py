"""An application has All on each cluster, and a grant on a linked topic. When the writer revokes that grant, the standby
must lose it too, or `check` must name it."""

import time

from confluent_kafka.admin import AclBindingFilter

from lib import admin, main, need, pair
from nodes import checked
from stock import AUTHORIZER, acl, acls
from synchronous import await_zero_loss

GRANT = "allow mighty read topic pay"


def check():
    with pair("--combined", "--mode", "sync", *AUTHORIZER) as p:
        east, west = admin(p.east), admin(p.west)
        for client in east, west:
            for made in client.create_acls([acl("allow mighty all cluster kafka-cluster"), acl(GRANT)]).values():
                made.result(60)
        which = acl(GRANT, AclBindingFilter)
        east.delete_acls([which])[which].result(60)
        time.sleep(5)
        await_zero_loss(p)
        need(GRANT not in acls(west) or "mighty" in checked(p.west)[1], "the standby keeps a revoked grant, unnamed")
        return "the revocation holds, or is named"


main(check, known="the standby keeps a revoked grant")
