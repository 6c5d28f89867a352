"""The writer loses the end of a log behind a cut line, goes on, and then dies. The standby never hears of that.
A failover should open a prefix of the writer's last log. It cannot: nothing has reached it since the loss.
"""

from files import lose_tail
from lib import main, named, need, pair, read, until, write
from logs import extent, state


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("old", 0, 100), **{"batch.num.messages": 1})
        until(lambda: extent(p.west, "t")[1] == 100, "the standby has the records")
        p.settle()
        p.lag()
        p.act("kill", "east/101")
        lose_tail(p.layout["clusters"]["east"]["brokers"][0]["log_dir"] + "/t-0", 0.5)
        p.act("start", "east/101")
        until(lambda: state(p.east, "t").leader > 0, "a leader")
        write(p.east, "t", named("new", 0, 100))
        source = read(p.east, "t")
        need(len(source) < 200, "inconclusive: the writer lost nothing")
        p.fail_over()
        opened = read(p.west, "t")
        need(opened == source[: len(opened)], "the new writer holds records that the old one had discarded")
        return "the failover opened a prefix"


main(check, known="records that the old one had discarded")
