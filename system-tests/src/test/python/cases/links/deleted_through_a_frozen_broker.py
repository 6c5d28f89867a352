"""Only the writer has a topic's last records. The topic is deleted through a broker that then freezes, and so wakes without
a lease. The writer must keep its copy."""

import signal
import time

from deleting import Deletion, kept_copies, send_signal, topic_names
from lib import main, named, need, pair, read, until, write
from nodes import nodes
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", brokers=3) as p:
        p.topics(orders=1)
        write(p.east, "orders", named("o", 0, 10))
        await_zero_loss(p)
        p.lag()
        write(p.east, "orders", named("o", 10, 110))
        asked = nodes(p, "east")[-1]
        deletion = Deletion(asked, "orders")
        time.sleep(1)
        send_signal([asked], signal.SIGSTOP)
        time.sleep(6)
        send_signal([asked], signal.SIGCONT)
        deletion.join()
        need(deletion.code == 0 and "orders" not in topic_names(p.east), f"the deletion's answer is {deletion.code}")
        need("orders" in kept_copies(p, p.east), "the only whole copy is destroyed")
        p.command("link restore-topic", p.east, "--topic", "orders")
        until(lambda: read(p.east, "orders") == named("o", 0, 110), "the restored records")
        return "the writer kept its copy"


main(check)
