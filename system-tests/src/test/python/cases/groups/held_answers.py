"""Behind a cut line, a synchronous link that never degrades answers no commit or join, fences nobody, sends no marker, and shows
no commit that has not crossed, also from a coordinator that has loaded it. Groups and transactions outside the link go on, also
without a lease."""

from coordinators import ONE_LOG, SILENCE_S, begin, commit, instance, is_silent, shown
from files import batches
from lib import main, need, pair, read, until
from linking import create_topics
from nodes import nodes
from polling import Polling
from settling import links
from synchronous import make_synchronous

CONTROL_BATCH = 32


def markers(p):
    """In the log itself, since no reader is shown what has not crossed."""
    return sum(bool(batch[4] & CONTROL_BATCH) for batch in batches(nodes(p, "east")[0]["log_dir"] + "/linked-0"))


def bystanders_go_on(p, offset, results):
    until(commit(p, "other", offset), "a bystander's commit")
    need(shown(p, "other", 30) == offset, "a bystander's offset was not shown")
    begin(p, "other").commit_transaction(30)
    until(lambda: len(read(p.east, "other")) == results, "a bystander's marker")


def check():
    with pair("--no-link", "--set", "group.initial.rebalance.delay.ms=0", *ONE_LOG) as p:
        links(p, 1, "linked")
        create_topics(p, "other")
        make_synchronous(p, "never")
        until(commit(p, "linked", 1), "the first commit")
        payer, zombie = begin(p, "linked"), begin(p, "linked", "replaced")

        p.lag()
        acknowledged, assigned = commit(p, "linked", 7), []
        need(is_silent(payer.commit_transaction), "a decision was answered")
        need(not acknowledged(), "an offset commit was answered")
        need(is_silent(instance(p, "replaced").init_transactions), "a successor was started")
        need(is_silent(zombie.commit_transaction), "its predecessor was fenced")
        need(not markers(p), "a marker was sent")
        need(shown(p, "linked", SILENCE_S) is None, "an offset was shown")

        bystanders_go_on(p, 7, 1)

        p.act("kill", "east/101")
        p.act("start", "east/101")
        until(lambda: shown(p, "other", 5) == 7, "the coordinator's load")
        Polling(p.east, "linked", lambda c: c.subscribe(["linked"], on_assign=lambda *_: assigned.append(1)))
        need(shown(p, "linked", SILENCE_S) is None, "a loaded offset was shown")
        need(is_silent(payer.commit_transaction), "a loaded decision was answered")
        need(not markers(p), "a loaded decision's marker was sent")
        need(not assigned, "a member joined")

        p.act("isolate", "east")
        until(lambda: not p.command("status", p.east)["takes_writes"], "the lease's end")
        bystanders_go_on(p, 8, 2)

        p.act("heal", "east")
        until(lambda: assigned and shown(p, "linked", 5) == 7, "the group's answers")
        payer.commit_transaction(60)
        until(lambda: read(p.east, "linked") == ["paid"], "the marker")
        return "the link waited, and the bystanders did not"


main(check)
