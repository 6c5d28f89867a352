"""A topic gets a link of its own and is switched over, and its application starts again there. The old link is then altered
and switched over too. That must neither fence the running instance nor revive the old one."""

from lib import main, need, pair, read, until
from linking import await_ready, create_topics, link
from settling import Payer


def check():
    with pair("--no-link") as p:
        link(p, "main", "--topics", "pay|rest", "--groups", "rest")
        create_topics(p, "pay", "rest")
        await_ready(p.west, "main")
        old = Payer(p.east, "teller", 1, "pay").pay()
        until(lambda: read(p.west, "pay"), "the payment on the standby")
        p.settle()
        p.command("link alter", p.east, "--link", "main", "--topics", "rest", "--drop-in-use")
        await_ready(p.west, "main")
        link(p, "solo", "--topics", "pay", "--groups", "pay")
        await_ready(p.west, "solo")
        p.command("switchover", p.west, "--link", "solo")
        new = Payer(p.west, "teller", 1, "pay").pay()
        await_ready(p.east, "solo")
        p.command("link alter", p.east, "--link", "main", "--topics", "rest|more")
        await_ready(p.west, "main")
        p.command("switchover", p.west, "--link", "main")
        need(old.is_fenced(p.west), "the fenced instance can go on")
        need(new.add("pay") == 0, "the running instance is fenced")
        return "the running instance goes on"


main(check)
