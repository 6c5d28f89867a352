"""For cases on a level link that keeps no recovery point."""

import os

from lib import until


def order_without_transactions():
    """Before the sandbox starts. A link would otherwise keep its point until it has had many."""
    os.environ["TWINLOG_SANDBOX_JVM_OPTION"] = "-Dtwinlog.order.after.transactions=0"


def figures(p, cluster, *link):
    return p.command("status", cluster, *link)["figures"]


def is_in_order(p, standby, *link):
    return "in_order" in figures(p, standby, *link)


def await_order(p, standby, *link):
    until(lambda: is_in_order(p, standby, *link), "the order")
