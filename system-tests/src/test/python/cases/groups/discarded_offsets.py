"""A topic is written on the standby while it is out of the link. A consumer group and a share group of the standby read that.
The topic joins again with --discard-differences, by link alter and then by link create. Neither group may skip a record
that takes the place of the discarded ones, and a group of the writer must keep its offset."""

from lib import Java, main, missing, named, need, pair, read, until, write
from logs import await_ready, commit
from polling import finish, stored

QUICK_JOINS = ("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500")


def share_start(p):
    tool = Java(p, "tool", "Queue", p.west, "start")
    until(lambda: "done" in tool.lines, "the share group's start", 120)
    return int(tool.lines[0].split()[1])


def diverge_and_link(p, reader, name, link):
    """Returns what is wrong."""
    cut, new = len(read(p.east, "t")), named(name, 0, 30)
    write(p.west, "t", named(f"own-{name}", 0, 10))
    until(lambda: f"own-{name}9" in reader.lines, "the share group's records", 120)
    commit(p.west, "own", "t", cut + 10)
    # Kafka stores a start offset only with the next acknowledgement.
    until(lambda: write(p.west, "t", ["own"]) or share_start(p) > cut, "the share group has read them", 120)
    write(p.east, "t", new)
    commit(p.east, "writers", "t", cut + 20)
    link()
    await_ready(p.west)
    until(lambda: write(p.east, "t", [name]) or name in reader.lines, "the share group reads on", 120)
    until(lambda: stored(p.west, "writers", "t") == cut + 20, "the writer's offset on the standby")
    skipped = {"own": stored(p.west, "own", "t") - cut, "queue": missing(new, reader.lines)}
    return [f"after link {name}, skipped: {skipped}"] * any(skipped.values())


def check():
    with pair("--combined", *QUICK_JOINS) as p:
        p.topics(t=1)
        reader = Java(p, "reader", "ShareReader", p.west, "t")
        finish(p.east, "t", [reader.lines])
        p.settle()
        p.command("link alter", p.east, "--exclude-topics", "t", "--drop-in-use")
        alter = ("--exclude-topics", "", "--discard-differences")
        wrong = diverge_and_link(p, reader, "alter", lambda: p.command("link alter", p.east, *alter))

        p.settle()
        p.command("link delete", p.east)
        east, west = (p.layout["clusters"][name] for name in ("east", "west"))
        create = ("--writer", east["peer"], "--standby", west["peer"], "--discard-differences")
        create += ("--witness", east["witness_url"], "--standby-witness", west["witness_url"])
        wrong += diverge_and_link(p, reader, "create", lambda: p.command("link create", p.east, *create))
        need(not wrong, wrong)
        return "nothing skipped"


main(check)
