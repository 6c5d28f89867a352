"""Users are deleted on the writer, which crosses to the standby. The standby's broker is restarted. Can the other users still log in there?

STOCK=1 does the same on one cluster with no agent. CONTROL=1 deletes nobody.
"""

import os
import time

from lib import CONTROL, attempt, main, need, pair, until
from rights import PASSWORD, linked, topic
from secured import Keys

STOCK = bool(os.environ.get("STOCK"))
LEAVERS = ("bob", "carol")


def check():
    with pair("--secured", "--no-agent" if STOCK else "--no-link") as p:
        keys = Keys(p)
        source = "west" if STOCK else "east"
        operator = [line for line in open(f"{keys.dir}/operator.properties") if "jaas" in line][0].split('"')[3]
        if not STOCK:
            topic(keys, "east", "eu.pay")
            linked(keys)
        for user in (*LEAVERS, "shop"):
            keys.set_password(source, user, PASSWORD)
        for user in () if CONTROL else LEAVERS:
            keys.delete_user(source, user)
        time.sleep(3)
        until(
            lambda: keys.logs_in("west", "operator", operator) and keys.logs_in("west", "shop", PASSWORD),
            "the users log in",
        )
        p.act("stop", "west/201")
        p.act("start", "west/201")
        end = time.monotonic() + 40
        while not (got := keys.logs_in("west", "operator", operator)) and time.monotonic() < end:
            time.sleep(1)
        known = sorted(keys.root["west"].describe_user_scram_credentials().result(30))
        failover = (
            ""
            if STOCK
            else attempt("failover", "--dry-run", "--bootstrap-server", p.west, *keys.operator).stderr.strip()[-200:]
        )
        need(
            got and keys.logs_in("west", "shop", PASSWORD),
            f"40 s after the restart the operator cannot log in on west, which knows the users {known}. {failover}",
        )
        return "the others log in"


main(check, mode="async")
