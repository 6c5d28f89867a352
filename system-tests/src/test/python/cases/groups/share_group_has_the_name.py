"""Two share groups run on the standby, and consumer groups on the writer take their names. A switchover must keep those
groups' commits. One share group reads an unlinked topic, so the switchover is refused until it has been deleted.
So is a failover, which must then keep the commit without the writer. The deletion is slow, so that the standby looks at the
group between Kafka's steps."""

from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

from coordinators import ONE_LOG
from lib import Java, admin, attempt, committed, create_topic, main, need, pair, patiently, until
from linking import await_ready, commit, create_topics, link
from polling import finish
from queues import SETTINGS
from restores import await_problem
from synchronous import await_zero_loss, protection

LINGER = ("--set", "share.coordinator.append.linger.ms=2000")
SESSIONS = [f"--set=group.share.{name}session.timeout.ms=10000" for name in ("", "min.")]


def share(p, writer, reader, group, topic):
    member = Java(p, f"{group}-{topic}", "ShareReader", reader, topic, group)
    finish(writer, topic, [member.lines])
    return member


def has_commit(servers, group):
    try:
        return committed(servers, group, "jobs") == 1
    except KafkaException:
        return False


def check():
    with pair("--combined", "--no-link", *SETTINGS, *ONE_LOG, *LINGER, *SESSIONS) as p:
        create_topics(p, "jobs", "local")
        west = admin(p.west)
        create_topic(west, NewTopic("t", 1, 1))
        link(p, "main", "--topics", "jobs")
        await_ready(p.west, "main")
        member = share(p, p.east, p.west, "linked", "jobs")
        queue = Java(p, "queue", "Queue", p.west, "read")
        finish(p.west, "t", [queue.lines])
        queue.process.wait(60)
        for group in ("linked", "queue"):
            commit(p.east, group, "jobs", 1)
        await_problem(p.west, "group_live_on_standby", "linked, queue")

        refused = attempt("switchover", "--bootstrap-server", p.west)
        need(
            refused.returncode == 1 and "standby: queue." in refused.stderr,
            f"the switchover was not refused: {refused}",
        )
        need(Java(p, "deletion", "Queue", p.west, "delete").process.wait(120) == 0, "the deletion was refused")
        need(p.command("switchover", p.west)["lossless"], "a switchover's report says that it was not lossless")
        need(has_commit(p.west, "linked"), "a commit is lost to a share group of linked topics")
        need(has_commit(p.west, "queue"), "a commit is lost to a share group that was deleted")
        member.process.kill()
        patiently(lambda: west.delete_consumer_groups(["linked"])["linked"].result(30))
        share(p, p.west, p.west, "linked", "jobs")

        local = share(p, p.east, p.east, "unlinked", "local")
        await_zero_loss(p)
        commit(p.west, "unlinked", "jobs", 1)
        await_problem(p.east, "group_name_taken", "unlinked")
        local.process.kill()
        p.act("kill", "west")
        refused = attempt("failover", "--bootstrap-server", p.east)
        need("offsets of unlinked" in refused.stderr, f"a failover that loses a commit was not refused: {refused}")
        east = admin(p.east)
        until(lambda: not east.delete_consumer_groups(["unlinked"])["unlinked"].exception(30), "the deletion")
        until(lambda: protection(p, p.east) == "zero-loss", "zero loss without the writer")
        need(p.command("failover", p.east)["lossless"], "the failover was not lossless")
        need(has_commit(p.east, "unlinked"), "a failover loses a commit to a share group of an unlinked topic")
        return "each commit stands"


main(check)
