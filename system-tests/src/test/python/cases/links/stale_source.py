"""A topic leaves the link, the rest is switched over, and the topic is written on its old cluster, now the standby.
Linking it again would truncate those records, so it is refused and names them, until the operator says so."""

from lib import attempt, main, named, need, pair, read, until, write
from logs import exported

BEFORE, AFTER = named("before", 0, 10), named("after", 0, 5)


def refused(done, what):
    said = done.stdout + done.stderr
    need(done.returncode == 1 and "big-0 from offset 10 to 15" in said, f"{what} exits {done.returncode}: {said}")
    need("quiet" not in said, f"{what} names a topic that does not differ: {said}")


def check():
    with pair() as p:
        p.topics(small=1, big=1, quiet=1)
        for name in ("big", "quiet"):
            write(p.east, name, BEFORE)
        p.settle()
        p.command("link alter", p.east, "--exclude-topics", "big|quiet", "--drop-in-use")
        p.settle()
        p.command("switchover", p.west)
        p.command("rejoin", p.east)
        write(p.east, "big", AFTER)
        alter = ("link", "alter", "--bootstrap-server", p.west, "--exclude-topics", "")
        refused(attempt(*alter, "--dry-run"), "the dry run")
        refused(attempt(*alter), "link alter")
        p.command("link delete", p.west)
        east, west = (p.layout["clusters"][name] for name in ("east", "west"))
        create = ("link", "create", "--bootstrap-server", p.west, "--writer", west["peer"], "--standby", east["peer"])
        create += ("--witness", west["witness_url"], "--standby-witness", east["witness_url"])
        refused(attempt(*create), "link create")
        need(read(p.east, "big") == BEFORE + AFTER, "a refused command changed the topic")
        done = attempt(*create, "--discard-differences")
        need(done.returncode == 0, f"the operator's word is not taken: {done.stderr}")
        until(lambda: p.command("status", p.east)["promotable"], "the new link")
        need(exported(p.east) == AFTER, "the discarded records are not in quarantine")
        return "refused, named, and in quarantine once ordered"


main(check)
