"""After a switchover, and with the writer dead, Java's `latest` consumer and share groups resume on a clone where they stood."""

import json

from lib import Java, committed, main, named, need, pair, twinlog, until, write
from logs import await_marks, await_ready

QUICK_JOINS = ("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500")
UNREAD = [*named("unread", 0, 5), "marked"]


def start(p, place, servers):
    members = [Java(p, f"{place}-{kind}", "Member", servers, kind, kind) for kind in ("classic", "consumer")]
    return members, Java(p, f"{place}-share", "ShareReader", servers, "t")


def check():
    with pair("--mode", "async", "--combined", "--log-dirs", 2, *QUICK_JOINS, rtt_ms=10) as p:
        p.topics(t=1)
        await_ready(p.west)
        p.command("switchover", p.west)
        members, queue = start(p, "real", p.west)
        readers = [*members, queue]

        def have_begun():
            write(p.west, "t", ["early"])
            return all("early" in reader.lines for reader in readers)

        until(have_begun, "every group has begun", 120)
        write(p.west, "t", ["last"])
        until(lambda: all("last" in reader.lines for reader in readers), "every group at the end")
        for member in members:
            member.tell("commit")
        until(lambda: all("commit" in member.lines for member in members), "the commits")
        for reader in readers:
            reader.process.kill()
            reader.process.wait()
        write(p.west, "t", UNREAD[:-1])
        await_ready(p.east)
        await_marks(p.west, p.east, ["t"])
        until(lambda: all(committed(p.east, kind, "t") > 0 for kind in ("classic", "consumer")), "the offsets on east")
        p.act("kill", "west")

        clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))
        need(not clone["failover"]["lossless"], "an asynchronous link was called lossless")
        members, queue = start(p, "clone", clone["bootstrap_servers"])
        until(lambda: all("marked" in reader.lines for reader in [*members, queue]), "the groups read on", 90)
        need(all(member.lines == UNREAD for member in members), f"{[member.lines for member in members]}")
        need(queue.lines[-len(UNREAD) :] == UNREAD, f"the share group got {queue.lines}")
        return f"the share group got {queue.lines}"


main(check, mode="async")
