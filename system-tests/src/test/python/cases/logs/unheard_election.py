"""The writer loses power and the end of a log behind a cut line, comes back, and then dies. The standby never hears of that.
The writer must not have issued the lost offsets again, nor shown its short log, and a failover must keep every record.
"""

from confluent_kafka import KafkaException

from files import lose_tail
from lib import main, named, need, pair, read, until, write
from logs import extent, state
from nodes import acknowledged

OLD = named("old", 0, 100)


def shown_end(servers):
    try:
        return extent(servers, "t", seconds=3)[1]
    except KafkaException:
        return None


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", OLD, **{"batch.num.messages": 1})
        until(lambda: extent(p.west, "t")[1] == 100, "the standby has the records")
        p.settle()
        p.lag()
        p.act("kill", "east/101")
        lose_tail(p.layout["clusters"]["east"]["brokers"][0]["log_dir"] + "/t-0", 0.5)
        p.act("power-loss", "east/101")
        p.act("start", "east/101")
        until(lambda: state(p.east, "t").leader > 0, "a leader")
        until(lambda: p.command("status", p.east)["takes_writes"], "a lease")
        taken = acknowledged(p.east, "t", 5)
        need(not taken, f"the writer acknowledged offsets {taken} again")
        end = shown_end(p.east)
        need(end is None, f"the writer says that its log ends at {end}")
        p.fail_over()
        need(read(p.west, "t") == OLD, "the failover lost acknowledged records")
        return "no offset had two records"


main(check, mode="async")
