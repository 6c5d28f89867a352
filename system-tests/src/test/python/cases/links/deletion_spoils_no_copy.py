"""`link delete` must not leave half of a transaction on a standby whose first copy has not ended, nor take confirmed commits
from a level one whose writer is dead."""

import os

from books import send, values
from lib import attempt, main, named, need, pair, until
from linking import create_topics, link
from logs import transact
from synchronous import await_zero_loss, is_stored


def is_refused(cluster, advice, *more):
    done = attempt("link", "delete", "--bootstrap-server", cluster, *more)
    return done.returncode != 0 and advice in done.stderr


def begin_first_copy(p, name):
    debits, credits = topics = [f"{name}-debits", f"{name}-credits"]
    create_topics(p, *topics)
    send(p.east, credits, [{"value": os.urandom(5_000).hex()} for _ in range(4000)])
    transact(p.east, topics, named("transfer", 0, 5))
    link(p, name, "--mode", "sync", "--topics", f"{name}-.*", "--throttle", "200KB")
    until(lambda: is_stored(p, debits, b"transfer4", "west"), "the small topic is copied")


def check():
    with pair("--no-link", "--combined") as p:
        begin_first_copy(p, "early")
        wrong = []
        if is_refused(p.east, "no whole copy") and is_refused(p.west, "no whole copy"):
            p.command("link delete", p.east, "--accept-loss")
        else:
            wrong.append("a link is deleted whose standby has half of each transfer")

        begin_first_copy(p, "whole")
        p.command("link alter", p.east, "--throttle", "0")
        await_zero_loss(p)
        transact(p.east, ["whole-debits"], ["last"])
        await_zero_loss(p)
        p.act("kill", "east")
        if not is_refused(p.west, "twinlog failover", "--vouch-peer-dead"):
            wrong.append("a level standby's only copy is cut as by a lossy failover")
        need(not wrong, "; ".join(wrong))
        p.command("failover", p.west)
        p.command("link delete", p.west, "--vouch-peer-dead")
        need(values(p.west, "whole-debits")[-1] == "last", "a confirmed commit is gone")
        return "both deletions were refused, and their advice leads on"


main(check)
