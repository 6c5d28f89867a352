"""Behind a cut line, a synchronous link that never degrades answers no commit, join or producer's start, and shows no commit
that has not crossed, also from a coordinator that has loaded it. Groups and transactions outside the link go on."""

from coordinators import ONE_LOG, SILENCE_S, begin, commit, is_silent, shown
from lib import main, need, pair, read, until
from linking import create_topics
from polling import Polling
from settling import links
from synchronous import make_synchronous


def check():
    with pair("--no-link", "--set", "group.initial.rebalance.delay.ms=0", *ONE_LOG) as p:
        links(p, 1, "linked")
        create_topics(p, "other")
        make_synchronous(p, "never")
        until(commit(p, "linked", 1), "the first commit")
        payer = begin(p, "linked")

        p.lag()
        acknowledged, assigned = commit(p, "linked", 7), []
        need(is_silent(payer.commit_transaction), "a decision was answered")
        need(not acknowledged(), "an offset commit was answered")
        need(read(p.east, "linked") == [], "a marker was sent")
        need(shown(p, "linked", SILENCE_S) is None, "an offset was shown")

        until(commit(p, "other", 7), "a bystander's commit")
        need(shown(p, "other", 30) == 7, "a bystander's offset was not shown")
        begin(p, "other").commit_transaction(30)
        until(lambda: read(p.east, "other") == ["paid"], "a bystander's marker")

        p.act("kill", "east/101")
        p.act("start", "east/101")
        until(lambda: shown(p, "other", 5) == 7, "the coordinator's load")
        Polling(p.east, "linked", lambda c: c.subscribe(["linked"], on_assign=lambda *_: assigned.append(1)))
        need(shown(p, "linked", SILENCE_S) is None, "a loaded offset was shown")
        need(is_silent(payer.commit_transaction), "a loaded decision was answered")
        need(not assigned, "a member joined")

        p.act("heal", "east")
        until(lambda: assigned and shown(p, "linked", 5) == 7, "the group's answers")
        payer.commit_transaction(60)
        until(lambda: read(p.east, "linked") == ["paid"], "the marker")
        return "the link waited, and the bystanders did not"


main(check)
