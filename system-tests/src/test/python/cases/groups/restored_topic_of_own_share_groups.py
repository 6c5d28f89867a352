"""Share groups that do not cross get their places back with a deleted topic, each on its own cluster: one that reads only the
standby, and one of the writer's that the link excludes. A new group begins at the end."""

from deleting import kept_copies
from lib import Java, admin, comes_true, expect, main, missing, named, pair, until, write
from nodes import metadata_log
from polling import finish
from queues import SETTINGS
from synchronous import await_zero_loss

GROUPS = {"standbys": "west", "excluded": "east"}


def readers(p, turn, groups):
    return {
        group: Java(p, f"{turn}-{group}", "ShareReader", getattr(p, cluster), "t", group)
        for group, cluster in groups.items()
    }


def hold(reader):
    """Each poll acknowledges what the one before it gave."""
    reader.tell("hold")
    until(lambda: "holding" in reader.lines, "the reader stops")
    reader.process.kill()


def check():
    with pair("--combined", "--set", "auto.create.topics.enable=false", *SETTINGS[:4]) as p:
        p.command("link alter", p.east, "--exclude-groups", "excluded")
        p.topics(t=1)
        write(p.east, "t", ["before"])
        await_zero_loss(p)
        first = readers(p, "first", GROUPS)
        finish(p.east, "t", [reader.lines for reader in first.values()])
        for reader in first.values():
            hold(reader)
            reader.process.wait()
        backlog = named("job", 0, 20)
        write(p.east, "t", backlog)
        await_zero_loss(p)
        east = admin(p.east)
        east.delete_topics(["t"])["t"].result(60)
        until(lambda: "t" in kept_copies(p, p.west), "the kept copy")
        comes_true(lambda: all(b"share-places." in metadata_log(p, cluster) for cluster in GROUPS.values()), 30)
        p.command("switchover", p.west)
        await_zero_loss(p)

        p.command("link restore-topic", p.west, "--topic", "t")
        await_zero_loss(p)
        second = readers(p, "second", {**GROUPS, "new": "west"})
        until(
            lambda: write(p.west, "t", ["last"]) or all("last" in reader.lines for reader in second.values()),
            "the last record",
            120,
        )
        for group in GROUPS:
            expect(not missing(backlog, second[group].lines), f"share group {group} skips its backlog")
            expect("before" not in second[group].lines, f"share group {group} starts over")
        expect(not set(backlog) & set(second["new"].lines), "a new group begins at another's place")
        return "each group has its place again"


main(check)
