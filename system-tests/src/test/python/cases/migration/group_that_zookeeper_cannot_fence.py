"""ZooKeeper cannot store an ACL for a group with a slash in its name. The cut-over must say so before it stops a write."""

from lib import main, need
from stock import source_and_destination

GROUP = "billing/invoices"


def check():
    with source_and_destination("3.9", zookeeper=True) as (old, new):
        old.topic("orders")
        old.write("orders", ["a", "b"])
        need(old.commit(GROUP, "orders", 1) is None, "inconclusive: the source refuses the group")
        new.begin(old)
        new.refuses_unfenced(GROUP)
        new.cut_over("--producers-stopped")
        need(new.committed(GROUP, "orders") == 1, "the group's offset did not cross")
        return "the group is named first, and crosses on the operator's word"


main(check)
