"""A standby's logs come back as they were before its rejoin. They stay closed at a failover, and the operator opens them.

Each should end where its dropped suffix began. That suffix is one batch in `large`, and one batch a record in `small`.
The disk of `earlier` is from before the rejoin of an earlier failover.
"""

import shutil

from lib import attempt, main, named, need, pair, read, until, write
from logs import await_marks, await_ready, configure, extent, named_in

TOPICS = ("large", "small", "earlier")
ONE_BY_ONE = {"batch.num.messages": 1}


def lose(p, disk, suffixes):
    """East loses a suffix of each of these topics, whose logs are put aside before it rejoins."""
    p.settle()
    p.lag()
    for topic, settings in suffixes.items():
        write(p.east, topic, named("lost", 0, 100), **settings)
    p.fail_over()
    for topic in suffixes:
        shutil.copytree(f"{disk}/{topic}-0", f"{p.folder}/{topic}-0")
    p.act("heal", "east")
    p.act("start", "east")
    p.command("rejoin", p.east)
    for topic in suffixes:
        write(p.west, topic, named("new", 0, 20))


def check():
    with pair() as p:
        p.topics(large=1, small=1, earlier=1)
        for topic in TOPICS:
            write(p.east, topic, named("base", 0, 10))
        until(lambda: all(extent(p.west, topic)[1] == 10 for topic in TOPICS), "the standby has the records")
        disk = p.layout["clusters"]["east"]["brokers"][0]["log_dir"]
        lose(p, disk, {"earlier": ONE_BY_ONE})
        await_ready(p.east)
        p.command("switchover", p.east)
        await_ready(p.west)
        lose(p, disk, {"large": {"linger.ms": 1000}, "small": ONE_BY_ONE})
        await_marks(p.west, p.east, TOPICS)
        p.act("kill", "west")
        p.act("kill", "east/101")
        for topic in TOPICS:
            shutil.rmtree(f"{disk}/{topic}-0")
            shutil.copytree(f"{p.folder}/{topic}-0", f"{disk}/{topic}-0")
        p.act("start", "east/101")
        attempt("failover", "--bootstrap-server", p.east)
        for topic in TOPICS:
            configure(p.east, topic, {"unclean.leader.election.enable": "true"})
            write(p.east, topic, ["after"])
        until(lambda: named_in(p, p.east, "short") == set(TOPICS), "all are reported as short")
        for topic in TOPICS:
            held = read(p.east, topic)
            back = sum(value.startswith("lost") for value in held)
            need(not back, f"{back} records of the suffix are back in {topic}")
            need(held == named("base", 0, 10) + ["after"], f"{topic} holds {held}")
            need(extent(p.east, topic)[1] == len(held), f"{topic} has a gap")
        return "all opened without their suffixes"


main(check, mode="async")
