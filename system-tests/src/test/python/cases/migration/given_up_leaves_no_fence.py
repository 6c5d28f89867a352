"""The destination dies behind its fence, and returns after the cut-over's timeout. It must lift the fence at once. A request of
the dead driver may still reach the source, which this case stands in for: that part must be lifted too, and nothing else."""

import threading
import time

from confluent_kafka.admin import ConfigResource

from lib import main, need, until
from stock import source_and_destination

TIMEOUT = 40
LIMIT = "max.message.bytes"
FENCE = {"deny twinlog-fence describe topic orders", "deny * write topic orders"}


def limit(node):
    resource = ConfigResource("topic", "orders")
    return node.admin.describe_configs([resource])[resource].result(30)[LIMIT].value


def is_lifted(node, seconds):
    end = time.monotonic() + seconds
    while not (lifted := limit(node) == "2000000" and not FENCE & node.acls()) and time.monotonic() < end:
        time.sleep(0.3)
    return lifted


def check():
    with source_and_destination() as (old, new):
        old.topic("orders", settings={LIMIT: "2000000"})
        slow = old.transaction("slow", "orders")
        new.begin(old)
        order = ("cutover", "--timeout", f"{TIMEOUT}s", "--transaction-wait", "9m")
        threading.Thread(target=new.migrate, args=order, daemon=True).start()
        until(lambda: limit(old) == "78", "the fence")
        new.stop()
        time.sleep(TIMEOUT)
        new.start()
        new.ready()
        need(is_lifted(old, TIMEOUT - 10), "the new driver started the timeout again")
        until(lambda: new.migrate("status")[1].get("state") == "copying", "copying goes on")

        for state in "copying", "aborted":
            old.configure("topic", "orders", LIMIT, "78")
            old.add(*FENCE)
            need(is_lifted(old, 40), f"a fence that returned while the migration is {state} stays")
            need(new.migrate("abort")[0] == 0, "inconclusive: the abort failed")
        old.configure("topic", "orders", LIMIT, "3000000")
        old.grant("deny * write topic orders")
        time.sleep(6)
        need(limit(old) == "3000000" and FENCE & old.acls(), "an operator's own changes were undone")
        slow.commit_transaction(30)
        return "the source is as before"


main(check)
