"""The old writer is restored from a backup from before `link alter` added a topic. It takes no writes to
that topic, even if it reaches nobody. With the witness alone it does to its own.
And it still has the topic's records if it must take the link back."""

from books import fail_over, settle
from lib import attempt, main, named, need, pair, read, until, write
from linking import await_ready, create_topics, link
from nodes import acknowledged, checked

BASE = named("base", 0, 10)


def check():
    with pair("--no-link") as p:
        p.command("open", p.east)
        create_topics(p, "old", "added", "own")
        write(p.east, "added", BASE)
        link(p, "main", "--topics", "old", "--follow-listener", "CLIENTS")
        await_ready(p.west, "main")
        p.act("backup", "east")
        p.command("link alter", p.east, "--topics", "old|added")
        settle(p, "west")
        await_ready(p.west, "main")
        fail_over(p, "east")
        p.act("restore", "east")
        p.act("isolate", "east")
        p.act("start", "east")
        need(not acknowledged(p.east, "added", 10), "the backup takes writes to the added topic without the witness")
        need("topics-missed" in checked(p.east)[1], "check does not say why writes are refused")
        p.act("kill", "east")
        p.act("start", "east")
        need(not acknowledged(p.east, "added", 10), "a second start opens the added topic")
        p.act("kill", "east")
        p.act("heal", "east")
        p.lag()
        p.act("start", "east")
        need(not acknowledged(p.east, "added", 15), "the backup takes writes to the added topic behind a cut line")
        need(acknowledged(p.east, "own", 30), "the backup takes no write to an unlinked topic")
        p.act("heal", "east")
        until(lambda: "deposed" in checked(p.east)[1], "east is deposed")
        need(acknowledged(p.west, "added", 30), "the new writer takes no write")
        until(lambda: "topics-missed" not in checked(p.east)[1], "east has heard of the topic")
        need(not acknowledged(p.east, "added", 5), "the deposed backup takes writes to the added topic")

        p.act("kill", "west")
        vouch = ("failover", "--bootstrap-server", p.east, "--vouch-peer-dead")
        until(lambda: attempt(*vouch).returncode == 0, "the take-back")
        write(p.east, "added", ["after"])
        log = read(p.east, "added")
        need(log[:10] == BASE and log[-1] == "after", f"the added topic has {log}")
        return "one writer, and the backup's records are kept"


main(check, mode="async")
