"""A link selects some principals, and one of them reads by a grant to everyone: `check` must fail until the standby has
that grant. And grants from before the link are revoked while their topic is out of the link, or their user has All on
the cluster: they must not come back."""

from lib import Short, main, need, pair, until
from rights import PASSWORD, alter, crossed, linked, reads, topic, unset
from secured import Keys


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        for name in ("eu.pay", "eu.left", "eu.rates"):
            topic(keys, "east", name, ["v"])
        keys.set_password("east", "shop", PASSWORD)
        for name in ("eu.pay", "eu.left"):
            keys.grant("east", "shop", "TOPIC", name, "READ")
        keys.set_password("east", "boss", PASSWORD)
        keys.grant("east", "boss", "TOPIC", "eu.pay", "READ")
        linked(keys, "eu", "east", "west", "--principals", "shop|boss")
        crossed(keys, "shop")
        crossed(keys, "boss")
        keys.grant("east", "boss", "BROKER", "kafka-cluster")
        keys.revoke("east", "boss")
        wrong = []

        keys.grant("east", "*", "TOPIC", "eu.rates", "READ")
        until(lambda: reads(keys, "east", "shop", "eu.rates"), "inconclusive: the grant to everyone applies")
        try:
            until(lambda: "access-stays" in keys.problems("west", "eu")[1], "it is named", 20)
            need(keys.problems("west", "eu")[0] == 1, "check exits 0")
        except Short:
            wrong.append("check passes although a flip would lock shop out of eu.rates")
        keys.grant("west", "*", "TOPIC", "eu.rates", "READ")

        alter(keys, "east", "--exclude-topics", r"eu\.left")
        unset(keys, "east", "shop", "TOPIC", "eu.left", "READ")
        until(lambda: not reads(keys, "east", "shop", "eu.left"), "inconclusive: the revocation applies")
        alter(keys, "east", "--exclude-topics", "none")
        p.command("switchover", p.west, *keys.operator)
        until(lambda: all(reads(keys, "west", "shop", name) for name in ("eu.pay", "eu.rates")), "the grants apply")
        if reads(keys, "west", "shop", "eu.left"):
            wrong.append("the revoked grant on eu.left came back")
        if reads(keys, "west", "boss", "eu.pay"):
            wrong.append("the revoked grant of boss came back")
        need(not wrong, wrong)
        return "check named the grant to everyone, and the revocation stands"


main(check)
