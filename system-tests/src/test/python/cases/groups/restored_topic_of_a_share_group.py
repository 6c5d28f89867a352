"""A share group has a backlog when its topic is deleted, and the writer keeps its own copy. After `restore-topic` the group
must get that backlog, also if its next member comes late. The topic is wide, so that the coordinators hear of its
return well after the rest of their broker."""

import time

from deleting import kept_copies
from lib import Java, admin, main, missing, named, need, pair, until, write
from polling import finish

QUICK_JOINS = ("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500")


def check():
    with pair("--mode", "sync", "--combined", "--set", "auto.create.topics.enable=false", *QUICK_JOINS) as p:
        p.topics(jobs=300)
        first = Java(p, "first", "ShareReader", p.east, "jobs")
        finish(p.east, "jobs", [first.lines])
        first.tell("hold")
        until(lambda: "holding" in first.lines, "the member stops")
        time.sleep(2)
        first.process.kill()
        p.command("link pause", p.east)
        backlog = named("job", 0, 100)
        write(p.east, "jobs", backlog)
        east = admin(p.east)
        east.delete_topics(["jobs"])["jobs"].result(60)
        until(lambda: kept_copies(p, p.east)["jobs"]["groups"], "the kept copy has the group's offsets")
        p.command("link restore-topic", p.east, "--topic", "jobs")
        time.sleep(13)  # A start offset that Kafka does not know is given up after 10 s.
        second = Java(p, "second", "ShareReader", p.east, "jobs")
        until(lambda: write(p.east, "jobs", ["last"]) or "last" in second.lines, "the last record", 120)
        gone = missing(backlog, second.lines)
        need(not gone, gone)
        return "the share group got its backlog"


main(check)
