"""On stock Kafka, a partition's only broker comes back with a new disk, and is unfenced before the controller hears of that
directory. The partition must get a leader."""

from confluent_kafka.admin import NewTopic

from emptied import LateAssignments, elect_all
from lib import admin, comes_true, create_topic, main, need, pair, until, write
from logs import state


def check():
    with pair("--no-agent") as p:
        create_topic(admin(p.east), NewTopic("t", 1, 1))
        write(p.east, "t", ["old"])
        p.act("wipe", "east/101")
        assignments = LateAssignments(p)
        p.act("start", "east/101")
        assignments.held = False
        elected = comes_true(lambda: state(p.east, "t").leader >= 0)
        elect_all(p.east)
        until(lambda: state(p.east, "t").leader >= 0, "a leader after a preferred election")
        need(elected, "the partition had no leader for a minute, until a preferred election")
        return "the partition got a leader by itself"


main(check, known="no leader for a minute")
