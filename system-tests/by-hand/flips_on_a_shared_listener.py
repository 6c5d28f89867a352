"""Takes two links of one listener through each arrangement of their writers, the deposing of one, a region's death, its rejoin and
a frozen region, under running clients. For each step it prints the longest
time that any client of each link stood still."""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import main, need, pair, read, say, until
from linking import await_ready
from straddling import LINKS, Clients, follow, make_topics

STEADY = ("written", "rd-written", "committed", "rd-committed", "main-classic", "cards-modern", "main-rd")


def timed(clients, name, step, but=()):
    last, longest = {}, {}
    with ThreadPoolExecutor() as pool:
        done = pool.submit(lambda: (step(), time.sleep(6)))
        while not done.done():
            now = time.monotonic()
            for counter, count in clients.counts().items():
                if counter not in last or last[counter][0] != count:
                    last[counter] = count, now
                longest[counter] = max(longest.get(counter, 0), now - last[counter][1])
        done.result()
    say(name, {each: round(seconds, 1) for each, seconds in sorted(longest.items()) if each.split(":")[1] in STEADY})
    clients.go_on(f"after {name}", *LINKS, but=but)


def level(p, cluster, *links):
    await_ready(cluster, *links)
    for name in links:
        until(lambda n=name: p.command("status", cluster, "--link", n)["protection"] == "zero-loss", f"{name} level")


def check():
    with pair("--no-link", "--combined", brokers=3, rtt_ms=60) as p:
        make_topics(p, "java", "txn", "rd", "misc")
        follow(p, "main")
        follow(p, "cards", "--transactional-ids", "cards-.*")
        clients = Clients(p)
        clients.go_on("at first", *LINKS)
        timed(clients, "no flip", lambda: None)
        for name in ("cards", "main"):
            level(p, p.west, name)
            timed(clients, f"{name} to west", lambda n=name: p.command("switchover", p.west, "--link", n))
        say("with both links in the west, the groups are", clients.ask("groups"))
        need(clients.ask("create cards.new") == "done", "no topic can be made")
        level(p, p.east, *LINKS)
        timed(clients, "both to east", lambda: p.command("switchover", p.east, "--all-links"))
        level(p, p.west, *LINKS)
        depose = ("--link", "cards", "--depose-live-writer")
        timed(clients, "cards failed over from a live east", lambda: p.command("failover", p.west, *depose))
        say("beside a deposed link, the groups are", clients.ask("groups"))
        timed(clients, "cards rejoined", lambda: p.command("rejoin", p.east, "--link", "cards"))
        level(p, p.east, "cards")
        timed(clients, "cards back", lambda: p.command("switchover", p.east, "--link", "cards"))
        level(p, p.west, *LINKS)
        p.act("kill", "east")
        timed(clients, "both failed over", lambda: p.command("failover", p.west, "--all-links"))
        p.act("start", "east")
        timed(clients, "the rejoin", lambda: p.command("rejoin", p.east, "--all-links"))
        level(p, p.east, *LINKS)
        timed(clients, "cards to east", lambda: p.command("switchover", p.east, "--link", "cards"))
        level(p, p.west, "cards")
        p.act("pause", "east")
        # Streams' restore consumer and admin client wait out a request timeout at each frozen broker in turn.
        timed(
            clients,
            "cards failed over from a frozen east",
            lambda: p.command("failover", p.west, "--link", "cards"),
            but="counted",
        )
        timed(clients, "east's waking", lambda: p.act("resume", "east"))
        counts = clients.finish()
        for name in LINKS:
            wanted = [str(n) for n in range(counts[f"{name}:committed"])]
            need(read(p.west, f"{name}.txn") == wanted, f"the transactions of {name} are not those that committed")
        return f"nothing was lost, doubled or skipped: {dict(counts)}"


main(check)
