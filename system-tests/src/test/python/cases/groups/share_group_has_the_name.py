"""Two share groups run on the standby, and consumer groups on the writer take their names. A switchover must keep those
groups' commits. That one share group, which reads an unlinked topic, keeps its name is an open bug."""

from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG
from lib import Java, admin, committed, create_topic, main, need, pair, patiently
from linking import await_ready, commit, create_topics, link
from polling import finish
from queues import SETTINGS
from restores import await_problem


def share(p, writer, group, topic):
    member = Java(p, f"{group}-{topic}", "ShareReader", p.west, topic, group)
    finish(writer, topic, [member.lines])
    return member


def has_commit(p, group):
    try:
        return committed(p.west, group, "jobs") == 1
    except KafkaException:
        return False


def check():
    with pair("--combined", "--no-link", *SETTINGS, *ONE_LOG) as p:
        create_topics(p, "jobs")
        west = admin(p.west)
        create_topic(west, NewTopic("local", 1, 1))
        link(p, "main", "--topics", "jobs")
        await_ready(p.west, "main")
        member = share(p, p.east, "linked", "jobs")
        share(p, p.west, "unlinked", "local")
        for group in ("linked", "unlinked"):
            commit(p.east, group, "jobs", 1)
        await_problem(p.west, "group_live_on_standby", "linked, unlinked")

        p.command("switchover", p.west)
        need(has_commit(p, "linked"), "a commit is lost to a share group of linked topics")
        member.process.kill()
        patiently(lambda: west.delete_consumer_groups(["linked"])["linked"].result(30))
        share(p, p.west, "linked", "jobs")
        need(has_commit(p, "unlinked"), "a commit is lost to a share group of an unlinked topic")
        return "each commit stands"


main(check, known="of an unlinked topic")
