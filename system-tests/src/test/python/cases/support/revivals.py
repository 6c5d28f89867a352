"""The standby is backed up. Then a group is deleted, the link's topics are altered, and the writes go to the standby and
back. After the standby's restore, the group must not pass for that cluster's own."""

import time

from lib import admin, attempt, committed, named, need, pair, patiently, until, write
from linking import await_ready, commit, create_topics, link
from synchronous import await_zero_loss


def switch_to(p, standby):
    await_ready(standby, "main")
    await_zero_loss(p)
    p.command("switchover", standby)


def restore_after_a_deletion(*more_topics):
    with pair("--combined", "--no-link") as p:
        create_topics(p, "pay")
        write(p.east, "pay", named("v", 0, 100))
        link(p, "main", "--topics", "pay", *more_topics)
        await_ready(p.west, "main")
        commit(p.east, "billing", "pay", 60)
        until(lambda: committed(p.west, "billing", "pay") == 60, "the offset crosses")
        time.sleep(2)
        p.act("backup", "west")
        tool = admin(p.east)
        patiently(lambda: tool.delete_consumer_groups(["billing"])["billing"].result(30))
        await_ready(p.west, "main")
        p.command("link alter", p.east, "--topics", "pay", "--topics", "later.*", *more_topics)
        switch_to(p, p.west)
        switch_to(p, p.east)
        await_zero_loss(p)

        p.act("restore", "west")
        p.act("start", "west")
        replace = (
            "link",
            "replace-standby",
            "--bootstrap-server",
            p.east,
            "--writer",
            p.layout["clusters"]["east"]["peer"],
        )
        until(lambda: attempt(*replace).returncode == 0, "the standby is replaced")
        p.command("rejoin", p.west)
        switch_to(p, p.west)
        offset = committed(p.west, "billing", "pay")
        need(offset < 0, f"the deleted group is back at {offset}")
        return "the group stays deleted"
