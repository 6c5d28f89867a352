"""A region with two links dies, and each link loses 100 payments. `quarantine replay --all` must put all of them back.
It must refuse a third cluster as the writer, although that has the same topics.

CONTROL=1 replays one link at a time.
"""

from confluent_kafka.admin import NewTopic

from books import producers_done, replay, stop_mirroring, values
from lib import BASE, CONTROL, Pair, admin, attempt, create_topic, main, named, need, pair, twinlog, until, write


def replay_to_a_third_cluster(p):
    folder = f"{p.folder}/third"
    try:
        twinlog(
            "sandbox", "up", "--dir", folder, "--base-port", BASE + 100, "--heap", "512m", "--brokers", 1, "--no-link"
        )
        third = Pair(folder).east
        attempt("open", "--bootstrap-server", third)
        client = admin(third)
        create_topic(client, NewTopic("cards", 1, 1))
        choice = ["--link", "cards", "--all", *producers_done()]
        done = attempt("quarantine", "replay", "--bootstrap-server", p.east, "--writer", third, *choice)
        return done, len(values(third, "cards"))
    finally:
        attempt("sandbox", "down", "--dir", folder)


def check():
    with pair("--no-link") as p:
        for cluster in (p.east, p.west):
            attempt("open", "--bootstrap-server", cluster)
        client = admin(p.east)
        for made in client.create_topics([NewTopic(name, 1, 1) for name in ("cards", "wires")]).values():
            made.result(30)
        east, west = (p.layout["clusters"][name] for name in ("east", "west"))
        for name in ("cards", "wires"):
            p.command(
                "link create",
                p.east,
                "--link",
                name,
                "--topics",
                name,
                "--groups",
                name,
                "--writer",
                east["peer"],
                "--standby",
                west["peer"],
                "--witness",
                east["witness_url"],
                "--standby-witness",
                west["witness_url"],
            )
        until(lambda: all(one["promotable"] for one in p.command("status", p.west)["links"]), "both links promotable")
        stop_mirroring(p, "east")
        for name in ("cards", "wires"):
            write(p.east, name, named(name, 0, 100))
        p.act("kill", "east")
        p.command("failover", p.west, "--all-links")
        p.act("heal", "east")
        p.act("start", "east")
        p.command("rejoin", p.east, "--all-links")
        choices = [("--link", "cards"), ("--link", "wires")] if CONTROL else [(), ()]
        replays = [replay(p, "east", "west", "--all", *choice) for choice in choices]
        foreign, written = replay_to_a_third_cluster(p)
        log = values(p.west, "cards") + values(p.west, "wires")
        need(
            len(log) == len(set(log)) == 200 and written == 0 and "no part of link" in foreign.stderr,
            f"the writer has {len(log)} of 200 after {replays}; the third cluster got {written}: {foreign.stderr}",
        )
        return f"all are back: {replays}"


main(check, mode="async")
