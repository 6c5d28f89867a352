"""Admin clients of Java 3 go through switchovers. A change of settings must not fail, and no list may count anything twice."""

from lib import Java, main, pair, until
from logs import commit
from settling import Payer
from stock import need_all
from synchronous import await_zero_loss
from txns import JAVA_3


def check():
    with pair("--combined", rtt_ms=100) as p:
        p.topics(pay=1)
        commit(p.east, "g", "pay", 0)
        Payer(p.east, "t", 2, "pay").pay()
        changes = Java(p, "changes", "Reconfigurer", p.clients, "pay", jars=JAVA_3).lines
        listers = [Java(p, f"lists{n}", "Lister", p.clients, "", jars=JAVA_3).lines for n in range(3)]
        for writer in p.west, p.east, None:
            done = changes.count("altered")
            until(
                lambda: changes.count("altered") > done and all(each[-3:] == ["1"] * 3 for each in listers), "all work"
            )
            await_zero_loss(p)
            if writer:
                p.command("switchover", writer)
        counts = {line for each in listers for line in each if line.isdigit()}
        need_all(
            {
                f"the changes gave {set(changes)}": set(changes) == {"altered"},
                f"lists of one had {counts}": counts == {"1"},
            }
        )
        return "each change was made, and each list was right"


main(check)
