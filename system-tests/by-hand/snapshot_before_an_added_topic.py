"""The old writer's volumes go back to a snapshot from before `link alter` added a topic, and it reaches nobody. It should take
no writes to that topic."""

from books import fail_over, settle
from lib import main, need, pair
from linking import await_ready, create_topics, link
from nodes import acknowledged
from restores import roll_back, take_snapshot
from synchronous import await_zero_loss


def check():
    with pair("--combined", "--no-link") as p:
        p.command("open", p.east)
        create_topics(p, "old", "added")
        link(p, "main", "--topics", "old")
        await_ready(p.west, "main")
        p.act("stop", "east")
        take_snapshot(p, "east")
        p.act("isolate", "east")
        p.act("start", "east")
        need(acknowledged(p.east, "added", 30), "a cluster that has only restarted takes no unlinked write")
        p.act("heal", "east")
        await_ready(p.east, "main")
        p.command("link alter", p.east, "--topics", "old|added")
        settle(p, "west")
        await_ready(p.west, "main")
        await_zero_loss(p)
        fail_over(p, "east")
        need(acknowledged(p.west, "added", 30), "the new writer takes no write")

        roll_back(p, "east")
        p.act("isolate", "east")
        p.act("start", "east")
        need(not acknowledged(p.east, "added", 20), "the snapshot takes writes to the added topic")
        return "one writer"


main(check, known="the snapshot takes writes")
