"""The standby stops while the link is healthy. Two `latest` groups begin behind a backlog in the offsets log, one in a new
topic. The standby comes back and copies later records, but not their starts. It is promoted, and restarts again.
Each member must get those records. Run it with src/test/python/cases/run."""

from confluent_kafka.admin import NewTopic

from backlogs import COMMITS, FILLER, fill_the_offsets_log, member
from lib import admin, attempt, create_topic, main, missing, named, need, pair, read, until, write
from polling import finish, stored

TOPICS = {"a": "t", "g": "later"}


def check():
    with pair("--combined") as p:
        p.topics(t=1, filler=50)
        p.command("link alter", p.east, "--throttle", "100000")
        p.settle()
        p.act("stop", "west")
        fill_the_offsets_log(p)
        create_topic(admin(p.east), NewTopic("later", 1, 1))
        members = {topic: member(p, group, topic) for group, topic in TOPICS.items()}
        until(lambda: all(each.ended for each in members.values()), "their positions", 120)
        kept = named("kept", 0, 50)
        for topic, each in members.items():
            each.hold()
            write(p.east, topic, kept)
        p.act("start", "west")
        until(lambda: "later" in admin(p.west).list_topics(timeout=60).topics, "the new topic on the standby")
        until(lambda: all(read(p.west, topic) == kept for topic in members), "the records on the standby", 300)
        p.act("kill", "east")
        until(lambda: attempt("failover", "--dry-run", "--bootstrap-server", p.west).returncode == 0, "west", 120)
        p.command("failover", p.west)
        need(stored(p.west, FILLER, "filler") < COMMITS - 1, "inconclusive: the backlog had crossed")
        p.act("stop", "west")
        p.act("start", "west")
        for each in members.values():
            each.busy = False
        until(lambda: all(len(each.assignments) > 1 for each in members.values()), "they have joined again", 120)
        for topic, each in members.items():
            finish(p.west, topic, [each.seen])
        wrong = {topic: missing(kept, each.seen[each.assignments[1] :]) for topic, each in members.items()}
        need(not any(wrong.values()), wrong)
        return "nothing skipped"


main(check, mode="async")
