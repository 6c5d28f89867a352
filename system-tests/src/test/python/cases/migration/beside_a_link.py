"""A migration with default flags into the writer of a link. It must copy offsets and cut over, and a grant that it revokes
must go from the standby too."""

import time

from lib import admin, attempt, committed, main, pair, until
from nodes import SPARE, configure, nodes
from stock import AUTHORIZER, Node, acls, java_login, need_all

GRANTS = {"allow eve read group billing", "allow eve write transactional_id billing"}


def check():
    with pair("--combined", "--mode", "sync", *AUTHORIZER) as p:
        old = Node(f"{p.folder}/old", SPARE)
        try:
            old.start()
            p.command("link alter", p.east, "--exclude-topics", "orders")
            old.ready()
            old.topic("orders")
            old.write("orders", ["a", "b"])
            old.commit("app", "orders", 1)
            old.grant(*GRANTS)
            configure(nodes(p, "east")[0], java_login("admin", "source."), "twinlog.properties")
            p.command("migrate start", p.east, "--source", old.address, "--topics", "orders")
            east, west = admin(p.east), admin(p.west)
            until(lambda: GRANTS <= acls(west), "the grants reach the standby")
            for grant in GRANTS:
                old.revoke(grant)
            until(lambda: not GRANTS & acls(east), "the migration follows the revocation")
            done = attempt("migrate", "cutover", "--bootstrap-server", p.east, "--timeout", "60s", "--json")
            end = time.monotonic() + 30
            while GRANTS & acls(west) and time.monotonic() < end:
                time.sleep(0.3)
            need_all(
                {
                    f"the cut-over says {done.stdout[:300]}": done.returncode == 0,
                    "the group's offset did not cross": committed(p.east, "app", "orders") == 1,
                    "the standby keeps the revoked grants": not GRANTS & acls(west),
                }
            )
            return "the topic is open with its offset, and the revocation holds on both clusters"
        finally:
            old.stop()


main(check)
