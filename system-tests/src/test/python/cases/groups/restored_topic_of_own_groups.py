"""Groups that do not cross get their offsets back with a deleted topic, each on its own cluster: one that the link
excludes, and one that reads only the standby. The first topic is restored from the standby's copy, the second from the
writer's. The third is restored as a cut line heals, before the standby has heard of its deletion. The fourth is
restored behind a cut line, on a cluster that restarts before it heals."""

import threading

from deleting import kept_copies
from lib import admin, comes_true, committed, main, named, need, pair, patiently, until, write
from linking import commit
from synchronous import await_zero_loss


def delete(p, topic):
    tool = admin(p.east)
    tool.delete_topics([topic])[topic].result(60)
    until(lambda: topic in kept_copies(p, p.west), "the standby's copy")


def check_behind_a_cut_line(p):
    delete(p, "fourth")
    p.command("switchover", p.west)
    await_zero_loss(p)
    for site, other in ("east", "west"), ("west", "east"):
        p.act("cut", site, "--to", other)
    answer = p.command("link restore-topic", p.west, "--topic", "fourth")
    need(answer["from"]["omission"], "inconclusive: the other cluster answered")
    p.act("stop", "west")
    p.act("start", "west")
    for site in "east", "west":
        p.act("heal", site)
    until(lambda: "fourth" in admin(p.east).list_topics(timeout=10).topics, "the copy")
    need(
        comes_true(lambda: committed(p.east, "excluded", "fourth") == 20),
        "a cluster that was away at the restore gets no offsets",
    )


def check():
    with pair("--combined", "--set", "auto.create.topics.enable=false") as p:
        p.command("link alter", p.east, "--exclude-groups", "excluded")
        p.topics(first=1, second=1, third=1, fourth=1)
        due = {(p.east, "mirrored"): 10, (p.east, "excluded"): 20, (p.west, "excluded"): 30, (p.west, "reader"): 40}

        def need_offsets(topic):
            until(lambda: all(topic in admin_of[at].list_topics(timeout=10).topics for at in admin_of), "both copies")
            found = [committed(at, group, topic) for at, group in due]
            need(found == list(due.values()), f"in {topic}, the offsets {list(due.values())} came back as {found}")

        admin_of = {at: admin(at) for at in (p.east, p.west)}
        for topic in ("first", "second", "third", "fourth"):
            write(p.east, topic, named("order", 0, 50))
            for (at, group), offset in due.items():
                patiently(lambda: commit(at, group, topic, offset))

        await_zero_loss(p)
        delete(p, "first")
        p.command("switchover", p.west)
        p.command("link restore-topic", p.west, "--topic", "first")
        await_zero_loss(p)
        p.command("switchover", p.east)
        need_offsets("first")

        await_zero_loss(p)
        p.command("link pause", p.east)
        write(p.east, "second", ["late"])
        delete(p, "second")
        p.command("link resume", p.east)
        p.command("link restore-topic", p.east, "--topic", "second")
        await_zero_loss(p)
        need_offsets("second")
        commit(p.west, "reader", "second", 41)

        p.lag()
        write(p.east, "third", ["late"])
        admin_of[p.east].delete_topics(["third"])["third"].result(60)
        healing = threading.Timer(3, p.act, ["heal", "east"])
        healing.start()
        answer = p.command("link restore-topic", p.east, "--topic", "third")
        healing.join()
        await_zero_loss(p)
        if not answer["from"]["omission"]:
            need_offsets("third")
        check_behind_a_cut_line(p)
        return "each group has its own offset again"


main(check)
