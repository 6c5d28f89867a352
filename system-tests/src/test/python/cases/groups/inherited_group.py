"""Two links match a group, and have different writers. The group's link is deleted without the other cluster, so the group
passes to the link that this cluster does not write. Its last commit must stand, also through that link's failover."""

import time

from coordinators import ONE_LOG
from lib import main, named, need, pair, until, write
from linking import await_ready, commit, create_topics, link
from polling import stored

WATCH_S = 15


def check():
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        create_topics(p, "eu", "us")
        for name in ("eu", "us"):
            link(p, name, "--topics", name, "--groups", f"{name}.*|report", "--mode", "sync")
        write(p.east, "us", named("r", 0, 300))
        await_ready(p.west, "eu", "us")
        commit(p.east, "report", "us", 100)
        until(lambda: stored(p.west, "report", "us") == 100, "the first commit crosses")
        p.command("switchover", p.west, "--link", "us")
        await_ready(p.east, "us")
        p.act("kill", "west")
        commit(p.east, "report", "us", 300)
        p.command("link delete", p.east, "--link", "eu", "--vouch-peer-dead", "--yes")
        end = time.monotonic() + WATCH_S
        while time.monotonic() < end:
            offset = stored(p.east, "report", "us")
            need(offset == 300, f"the commit of 300 became {offset}")
            time.sleep(0.3)
        p.command("failover", p.east, "--link", "us", "--accept-loss")
        offset = stored(p.east, "report", "us")
        need(offset == 300, f"at the failover, the commit of 300 became {offset}")
        return "the commit stands"


main(check)
