"""Names without ACLs are open. Only the standby has ACLs on transactional IDs, for a principal that the link excludes.
A flip would close those to all applications, so `check` must name a wildcard, and a prefix that the writer has IDs under."""

from lib import admin, main, pair
from nodes import checked
from stock import STANDARD, acl, need_all, soon
from wire import Wire

SETTINGS = ("--set", f"authorizer.class.name={STANDARD}", "--set", "allow.everyone.if.no.acl.found=true")


def check():
    with pair("--combined", "--mode", "sync", *SETTINGS) as p:
        p.command("link alter", p.east, "--exclude-principals", "auditor")
        west = admin(p.west)

        def close(name):
            grant = acl(f"allow auditor describe transactional_id {name}")
            west.create_acls([grant])[grant].result(60)

        close("own-+")
        close("pay-+")
        Wire(p.east, name="pay-1").start()
        checks = {
            "check does not name a prefix that is in use": soon(lambda: "PREFIXED pay-" in checked(p.west)[1], 45),
            "check names a prefix that the writer does not use": "PREFIXED own-" not in checked(p.west)[1],
        }
        close("*")
        checks["check does not name the wildcard"] = soon(lambda: "TRANSACTIONAL_ID LITERAL *" in checked(p.west)[1], 5)
        need_all(checks)
        return "check names them"


main(check)
