"""Names without ACLs are open. Only the standby has an ACL on every transactional ID, for a principal that the link
excludes. A flip would close them to all applications, so `check` must name it."""

import time

from lib import admin, main, need, pair
from nodes import checked
from stock import STANDARD, acl

SETTINGS = ("--set", f"authorizer.class.name={STANDARD}", "--set", "allow.everyone.if.no.acl.found=true")


def check():
    with pair("--combined", "--mode", "sync", *SETTINGS) as p:
        p.command("link alter", p.east, "--exclude-principals", "auditor")
        west, grant = admin(p.west), acl("allow auditor describe transactional_id *")
        west.create_acls([grant])[grant].result(60)
        time.sleep(5)
        need("TRANSACTIONAL_ID" in checked(p.west)[1], "check does not name what would close every transactional ID")
        return "check names it"


main(check)
