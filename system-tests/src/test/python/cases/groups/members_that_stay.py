"""A link has some topics and all groups. Groups that never commit read from the latest offset: some an unlinked topic, under the
same names on both clusters, and some the standby's copy of a linked one. No member may lose its partition or skip a record
through a switchover and back, nor an unlinked one on a writer that has been failed over. A newcomer must be able to join there."""

from coordinators import ONE_LOG
from lib import main, need, pair, until, write
from linking import await_ready
from pipelines import link_some_topics
from polling import Polling
from synchronous import await_zero_loss

PROTOCOLS = {"classic": {"heartbeat.interval.ms": 500}, "consumer": {}}
QUICK_BEATS = [f"--set=group.consumer.{key}heartbeat.interval.ms=500" for key in ("", "min.")]


class Member(Polling):
    def __init__(self, p, cluster, topic, protocol, group=None):
        self.label, self.topic, self.losses = f"{protocol} reader of {topic} on {cluster}", topic, []
        settings = {"group.protocol": protocol, "enable.auto.commit": False, "enable.partition.eof": True}
        super().__init__(
            getattr(p, cluster),
            f"{group or topic}-{protocol}",
            lambda consumer: consumer.subscribe([topic], on_revoke=lambda _, lost: self.losses.append(lost)),
            **settings,
            **PROTOCOLS[protocol],
        )


def all_read(p, members, value):
    for servers, topic in ((p.east, "input"), (p.west, "input"), (p.clients, "linked")):
        if any(member.topic == topic for member in members):
            write(servers, topic, [value])
    until(lambda: all(value in member.seen or member.losses for member in members), f"all read {value}")
    expelled = [member.label for member in members if member.losses]
    need(not expelled, f"{value}, these lost their partition: {expelled}")


def join(p, cluster, topic, group=None):
    return [Member(p, cluster, topic, protocol, group) for protocol in PROTOCOLS]


def await_ends(members):
    until(lambda: all(member.ended for member in members), "the members have their partitions")
    return members


def check():
    with pair("--combined", "--no-link", *ONE_LOG, *QUICK_BEATS, rtt_ms=20) as p:
        link_some_topics(p)
        unlinked = join(p, "east", "input") + join(p, "west", "input")
        members = await_ends(unlinked + join(p, "west", "linked"))
        for new, old in (("west", "east"), ("east", "west")):
            p.command("switchover", getattr(p, new))
            await_zero_loss(p)
            # By the time that a newcomer has joined, a dismissed member has heard of it.
            await_ends(join(p, old, "input", f"after-{new}"))
            all_read(p, members, f"after the switchover to {new}")
            await_ready(getattr(p, old), "main")

        p.act("isolate", "east")
        p.command("failover", p.west)
        p.act("heal", "east")
        until(lambda: p.command("status", p.east)["phase"] == "DEPOSED", "east has heard of the failover")
        all_read(p, unlinked + await_ends(join(p, "east", "input", "newcomer")), "after the failover")
        return f"all {len(members)} members kept their partitions"


main(check)
