"""Three applications go to the other region one by one, so that links are made and merged beside links of the other direction.
No pipeline sees an error, and each transaction is whole with its offsets. WIDE adds a topic of so many partitions to one."""

import os

from lib import attempt, main, need, pair, say, until
from linking import await_ready
from moving import PARTITIONS, Pipeline, allow_moves, check_whole, go_on, names, selections

APPLICATIONS = ("cards", "fx", "orders")


def check():
    with pair("--combined", brokers=2) as p:
        allow_moves(p)
        p.topics(**{f"{name}.out": PARTITIONS for name in APPLICATIONS}, **{"fx.wide": int(os.environ.get("WIDE", 1))})
        whole = selections(p.east)
        pipelines = [Pipeline(p, name, index) for name in APPLICATIONS for index in range(2)]

        def step(verb, cluster, *flags):
            if verb != "switchover":
                dry = (*verb.split(), "--bootstrap-server", cluster, *flags, "--dry-run")
                until(lambda: attempt(*dry).returncode == 0, f"{verb} {flags} possible", 120)
            say(verb, flags[:4], p.command(verb, cluster, *flags, "--timeout", "30s").get("closed_ms", ""))
            go_on(pipelines, f"after {verb} {flags}")

        def switch(link):
            await_ready(p.west, link)
            step("switchover", p.west, "--link", link)

        go_on(pipelines, "at first")
        for name in APPLICATIONS[:2]:
            step("link split", p.east, "--link", "main", "--into", name, *names(name))
            switch(name)
        step("link merge", p.west, "--link", "fx", "--into", "cards")
        step("link split", p.west, "--link", "cards", "--into", "again", *names("fx"))
        switch("main")
        step("link merge", p.west, "--link", "main", "--into", "cards")
        step("link merge", p.west, "--link", "cards", "--into", "again")
        need(selections(p.west)["again"] == whole["main"], f"the merges left {selections(p.west)}")

        until(lambda: p.command("status", p.east)["protection"] == "zero-loss", "the last link protected")
        before = {each: each.done for each in pipelines}
        p.act("kill", "west")
        for each in pipelines:
            each.stopped = True
        p.command("failover", p.east)
        for each in pipelines:
            each.join(60)
        return f"committed before the failover/kept/committed: {[check_whole(p.east, x, n) for x, n in before.items()]}"


main(check)
