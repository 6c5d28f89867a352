"""A broker of the writer dies with the tail of a partition's only replica, and the line is cut at once. Other partitions should take
writes, and no acknowledged record should be lost. With CONTROL=1 the operator goes on without the standby, as degrading would,
and the case shows what that loses."""

from confluent_kafka.admin import NewTopic

from files import lose_tail
from lib import CONTROL, admin, attempt, create_topic, main, missing, named, need, pair, read, write
from nodes import acknowledged, nodes
from synchronous import make_synchronous


def check():
    with pair(brokers=2) as p:
        sound, struck = nodes(p, "east")
        for name, node in (("other", sound), ("pay", struck)):
            create_topic(admin(p.east), NewTopic(name, 1, replica_assignment=[[node["id"]]]))
        make_synchronous(p, "never")
        paid, later = named("p", 0, 100), named("l", 0, 100)
        write(p.east, "pay", paid, **{"batch.num.messages": 10})

        p.act("kill", f"east/{struck['id']}")
        lose_tail(f"{struck['log_dir']}/pay-0", 0.5)
        p.lag()
        p.command("link alter", p.east, "--degrade-after", "1s")
        if CONTROL:
            attempt("link", "alter", "--bootstrap-server", p.east, "--mode", "async")
        need(acknowledged(p.east, "other", 30), "a sound partition takes no write")

        p.act("start", f"east/{struck['id']}")
        write(p.east, "other", later)
        writers = missing(paid, read(p.east, "pay"))
        standbys = missing(later, read(p.west, "other"))
        need(not (writers and standbys), f"neither cluster has everything: {writers}, and {standbys}")
        return "writes went on, and nothing was lost"


main(check, known="neither cluster has everything" if CONTROL else "a sound partition takes no write")
