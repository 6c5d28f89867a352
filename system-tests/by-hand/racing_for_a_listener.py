"""Two writers give one listener to their links at the same moment. At most one succeeds, and no standby is disarmed.
A long line makes the commands overlap. Run it with src/test/python/cases/run."""

from concurrent.futures import ThreadPoolExecutor

from lib import attempt, main, need, pair, say
from linking import await_ready, create_topics, link


def check():
    with pair("--no-link", "--combined", rtt_ms=400) as p:
        create_topics(p, "a", "b")
        for name in "ab":
            link(p, name, "--topics", name, "--groups", name)
        await_ready(p.west, "a", "b")
        p.command("switchover", p.west, "--link", "b")
        await_ready(p.east, "b")
        sides = {"a": (p.east, p.west), "b": (p.west, p.east)}

        def alter(name, listener="CLIENTS"):
            writer, standby = sides[name]
            done = attempt("link", "alter", "--link", name, "--bootstrap-server", writer, "--follow-listener", listener)
            say(name, repr(listener), done.returncode, done.stderr.strip())
            need(p.command("status", standby, "--link", name)["promotable"], f"{name} was disarmed")
            return done.returncode == 0

        for _ in range(3):
            with ThreadPoolExecutor(2) as pool:
                winners = [name for name, won in zip(sides, pool.map(alter, sides)) if won]
            need(len(winners) < 2, "both links were given the listener")
            for name in winners:
                need(alter(name, ""), f"{name} cannot give the listener up")
        need(alter("a"), "a refused command has left its claim behind")
        return "the listener never followed two links"


main(check, mode="async")
