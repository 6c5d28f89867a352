"""A topic and its share group are split off, fail over, and merge back. Rights and denials on the topic hold on both clusters
throughout. What the group has acknowledged beyond its start is not delivered again, and what it holds is."""

from lib import expect, main, need, pair, until, write
from moving import allow_moves
from queues import SETTINGS, acknowledge_next, need_only, take
from rights import PASSWORD, await_ready, crossed, direct, linked, reads, topic
from secured import Keys
from synchronous import await_zero_loss, make_synchronous

NAMES = ("--into", "side", "--topics", "t", "--groups", "queue")


def queue():
    with pair("--combined", *SETTINGS) as p:
        allow_moves(p)
        p.topics(t=1, other=1)
        make_synchronous(p, "never")
        await_zero_loss(p)
        write(p.east, "t", ["held", "first", "second", "third"], **{"linger.ms": 1000})
        member, got = take(p, "east", "earliest")
        need(len(got) == 4, f"inconclusive: the member got {got}")
        acknowledge_next(member, "first")
        p.command("link split", p.east, *NAMES)
        p.act("kill", "east")
        member.process.kill()
        need(p.command("failover", p.west, "--link", "side")["lossless"], "the failover was not lossless")
        need_only(take(p, "west")[1], ["held", "second", "third"])


def rights():
    with pair("--secured", "--combined", "--no-link") as p:
        allow_moves(p)
        keys = Keys(p)

        def command(verb, cluster, *more):
            return p.command(verb, direct(keys, cluster), *more, *keys.operator)

        def hold(when):
            for cluster in ("east", "west"):
                got = {user: reads(keys, cluster, user, "eu.pay") for user in ("shop", "till", "spy")}
                expect(got == {"shop": "v", "till": "v", "spy": None}, f"{when}, {cluster} gives {got}")

        for name in ("eu.pay", "eu.rest"):
            topic(keys, "east", name, ["v"])
        for user in ("shop", "till", "spy"):
            keys.set_password("east", user, PASSWORD)
        keys.grant("east", "shop", "TOPIC", "eu.pay", "READ")
        keys.grant("east", "till", "TOPIC", "eu.", "READ", "PREFIXED")
        keys.grant("east", "spy", "TOPIC", "*", "READ")
        keys.grant("east", "spy", "TOPIC", "eu.p", "ALL", "PREFIXED", "DENY")
        linked(keys)
        crossed(keys, "spy")
        hold("at first")
        command("link split", "east", "--into", "side", "--topics", "eu.pay")
        hold("after the split")
        for link in ("side", "eu"):
            await_ready(keys, "west", link)
            command("switchover", "west", "--link", link)
            await_ready(keys, "east", link)
            hold(f"after the switchover of {link}")
        command("link merge", "west", "--link", "eu", "--into", "side")
        hold("after the merge")
        await_ready(keys, "east", "side")
        keys.revoke("west", "shop")
        until(lambda: reads(keys, "east", "shop", "eu.pay") is None, "a revocation crosses the merged link")


def check():
    queue()
    rights()
    return "the share group went on where it was, and the rights held"


main(check)
