"""A standby's logs come back as they were before its rejoin. They stay closed at a failover, and the operator opens them.

Each should end where its dropped suffix began. That suffix is one batch in `large`, and one batch a record in `small`.
"""

import shutil

from lib import attempt, main, named, need, pair, read, until, write
from logs import await_marks, configure, extent, named_in

TOPICS = ("large", "small")


def check():
    with pair() as p:
        p.topics(large=1, small=1)
        for topic in TOPICS:
            write(p.east, topic, named("base", 0, 10))
        until(lambda: all(extent(p.west, topic)[1] == 10 for topic in TOPICS), "the standby has the records")
        p.settle()
        p.lag()
        write(p.east, "large", named("lost", 0, 100), **{"linger.ms": 1000})
        write(p.east, "small", named("lost", 0, 100), **{"batch.num.messages": 1})
        p.fail_over()
        disk = p.layout["clusters"]["east"]["brokers"][0]["log_dir"]
        for topic in TOPICS:
            shutil.copytree(f"{disk}/{topic}-0", f"{p.folder}/{topic}-0")
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east)
        for topic in TOPICS:
            write(p.west, topic, named("new", 0, 20))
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
        until(lambda: named_in(p, p.east, "short") == set(TOPICS), "both are reported as short")
        back = sum(value.startswith("lost") for value in read(p.east, "small"))
        gap = extent(p.east, "large")[1] - len(read(p.east, "large"))
        need(not back and not gap, f"{back} records of the suffix are back in small, and large has a gap of {gap}")
        return "both opened without their suffixes"


main(check)
