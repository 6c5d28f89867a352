"""A lossy failover loses all that three applications had stored of their groups. They return after five minutes, when each
looks like a new one. It is expected to fail for all of them, and for a fourth that reads its offset and does not go back."""

import time
from contextlib import suppress

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import OffsetSpec

import linking
from lib import Java, admin, main, named, need, pair, until, write
from logs import commit
from polling import finish, stored

LIMITS = [
    "a pipeline that has read its offset commits past it",
    "a lost pipeline commits past its results",
    "a client that has listed offsets deletes unread records",
    "a lost share group skips",
]


def passes(request):
    with suppress(KafkaException):
        request()
        return True


def share(p, servers):
    member = Java(p, "member", "ShareReader", servers, "alerts")
    finish(servers, "alerts", [member.lines])
    member.process.kill()
    return member.lines


def purge(servers):
    client = admin(servers)
    next(iter(client.list_offsets({TopicPartition("jobs", 0): OffsetSpec.latest()}).values())).result(30)
    next(iter(client.delete_records([TopicPartition("jobs", 0, 10)]).values())).result(30)


def check():
    with pair("--combined") as p:
        p.topics(jobs=1, alerts=1)
        write(p.east, "jobs", named("job", 0, 10))
        commit(p.east, "known", "jobs", 2)
        until(lambda: stored(p.west, "known", "jobs") == 2, "the commit crosses")
        p.lag()
        for group in ("known", "lost"):
            commit(p.east, group, "jobs", 10)
        share(p, p.east)
        p.act("kill", "east")
        p.command("failover", p.west, "--accept-loss")
        write(p.west, "alerts", ["new"])
        time.sleep(305)
        following = p.layout["clusters"]["west"]["clients"]
        seen = (
            passes(lambda: linking.commit(following, "known", "jobs", 10)),
            passes(lambda: commit(following, "lost", "jobs", 10)),
            passes(lambda: purge(following)),
            "new" not in share(p, p.west),
        )
        found = [limit for limit, shows in zip(LIMITS, seen) if shows]
        need(not found, ", ".join(found))
        return "nothing is skipped or deleted"


main(check, known=", ".join(LIMITS))
