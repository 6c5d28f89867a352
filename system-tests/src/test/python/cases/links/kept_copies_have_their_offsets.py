"""A deleted topic comes back with its group's last offset: if the group is in another link, and if it committed while the
link was paused. In that case both the writer's copy and the standby's must have it."""

import time

from deleting import kept_copies
from lib import admin, committed, main, named, need, pair, patiently, until, write
from linking import await_ready, commit, create_topics, link

TOPICS = ("b-other-link", "a-paused")


def delete(p, topic):
    tool = admin(p.east)
    tool.delete_topics([topic])[topic].result(60)
    until(lambda: topic in kept_copies(p, p.west), "the kept copy")


def check():
    with pair("--no-link", "--combined") as p:
        create_topics(p, *TOPICS, "a-stays", "b-stays")
        for name in "ab":
            link(p, name, "--mode", "sync", "--topics", f"{name}-.*", "--groups", f"{name}-.*")
        await_ready(p.west, "a", "b")
        for topic in TOPICS:
            write(p.east, topic, named("order", 0, 50))
            patiently(lambda: commit(p.east, "a-billing", topic, 50 if topic == "a-paused" else 30))
            until(lambda: committed(p.west, "a-billing", topic) > 0, "the offset on the standby")
        delete(p, "b-other-link")

        p.command("link pause", p.east, "--link", "a")
        commit(p.east, "a-billing", "a-paused", 30)
        delete(p, "a-paused")
        time.sleep(5)  # The standby takes its first look at the offsets.
        p.command("link resume", p.east, "--link", "a")
        until(lambda: p.command("status", p.west, "--link", "a")["protection"] == "zero-loss", "zero loss")

        offsets = {}
        for cluster, topic in (("west", "b-other-link"), ("west", "a-paused"), ("east", "a-paused")):
            servers, offsets[cluster, topic] = getattr(p, cluster), "no copy"
            if topic in kept_copies(p, servers):
                p.command("link restore-topic", servers, "--topic", topic, "--as", f"saved-{topic}")
                offsets[cluster, topic] = committed(servers, "a-billing", f"saved-{topic}")
        need(set(offsets.values()) == {30}, f"the group had committed 30 in each, and has {offsets}")
        return "each copy has its group's offset"


main(check)
