"""`kafka-transactions.sh find-hanging --broker-id` asks about each replica on a broker, followers and Twinlog's own topics too,
and gives up at the first error. A healthy writer must give it none."""

from lib import Java, main, need, pair, until, write
from nodes import nodes


def check():
    with pair("--combined", brokers=2) as p:
        p.topics(payments=2)
        for partition in range(2):
            write(p.east, "payments", ["paid"], partition)
        tool = Java(p, "tool", "Producers", p.east, str(nodes(p, "east")[0]["id"]))
        until(lambda: "done" in tool.lines, "the answers", 90)
        need(tool.lines == ["done"], f"not described: {sorted(set(tool.lines[:-1]))}")
        return "every replica's producers are described"


main(check)
