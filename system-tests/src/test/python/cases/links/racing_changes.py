"""Two commands give one pattern to two links at the same moment. At most one succeeds, and every link is ready again."""

import json
from concurrent.futures import ThreadPoolExecutor

from lib import attempt, main, need, pair, say
from linking import await_ready, create_topics, link

TURNS = 3


def race(pattern, sides):
    def alter(name):
        patterns = ["--topics", f"{name}1", "--topics", pattern]
        return attempt("link", "alter", "--link", name, "--bootstrap-server", sides[name][0], *patterns)

    with ThreadPoolExecutor(2) as pool:
        answers = dict(zip(sides, pool.map(alter, sides)))
    say({name: (done.returncode, done.stderr.strip()) for name, done in answers.items()})
    need(any(done.returncode for done in answers.values()), f"both links were given {pattern}")
    for name, done in answers.items():
        told = done.stdout + done.stderr
        need(not done.returncode or "already covers" in told or "is being given" in told, f"{name} was told: {told}")
        await_ready(sides[name][1], name)
        for servers in sides[name]:
            shown = json.loads(
                attempt("link", "describe", "--link", name, "--bootstrap-server", servers, "--json").stdout
            )
            has = pattern in shown["topics"]["include"]
            need(
                has == (done.returncode == 0),
                f"the command for {name} exited {done.returncode}, and {servers} has {shown}",
            )


def check():
    with pair("--no-link") as p:
        create_topics(p, "a1", "b1")
        for name in "ab":
            link(p, name, "--topics", f"{name}1", "--groups", f"{name}1")
        await_ready(p.west, "a", "b")
        for turn in range(TURNS):
            race(f"same{turn}.*", {"a": (p.east, p.west), "b": (p.east, p.west)})
        p.command("switchover", p.west, "--link", "b")
        await_ready(p.east, "b")
        for turn in range(TURNS):
            race(f"opposite{turn}.*", {"a": (p.east, p.west), "b": (p.west, p.east)})
        return "no pattern got two links"


main(check)
