"""Stages what a lossy failover takes back besides records. It is expected to fail, with each of these."""

from contextlib import suppress

from confluent_kafka import KafkaException
from confluent_kafka.admin import AclBinding, AclBindingFilter

from books import cut_off_what_follows, transact, values
from lib import admin, main, named, need, pair, until, write
from linking import AUTHORIZER
from logs import extent, trim

GRANT = ("TOPIC", "plain", "LITERAL", "User:clerk", "*", "READ", "ALLOW")
LIMITS = ["a grant is back", "a topic is back", "a commit lacks its cause", "the old writer counts lost records"]
LIMITS += ["a stale deletion passes after the next flip where no record had survived"]


def has_grant(client):
    return client.describe_acls(AclBindingFilter(*GRANT)).result(30)


def passes(request):
    with suppress(KafkaException):
        request()
        return True


def check():
    with pair(*AUTHORIZER) as p:
        p.topics(cause=1, effect=1, deleted=1, plain=1, drained=1)
        east, west = admin(p.east), admin(p.west)
        next(iter(east.create_acls([AclBinding(*GRANT)]).values())).result(30)
        until(lambda: has_grant(west), "the grant crosses")
        cut_off_what_follows(p, "cause")
        transact(p.east, "told-by-other-means", ["effect"], ["shipped"])
        until(lambda: values(p.west, "effect"), "the later commit is covered")
        p.lag()
        write(p.east, "plain", ["lost"])
        next(iter(east.delete_acls([AclBindingFilter(*GRANT)]).values())).result(30)
        east.delete_topics(["deleted"])["deleted"].result(60)
        p.fail_over()
        granted = has_grant(west)  # the old writer brings the revocation when it returns
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: p.command("status", p.east)["phase"].lower() == "deposed", "the old writer is deposed")
        seen = (
            granted,
            "deleted" in west.list_topics(timeout=30).topics,
            values(p.west, "effect") and not values(p.west, "cause"),
            extent(p.east, "plain", seconds=120)[1] > 0,
        )
        p.command("rejoin", p.east)
        write(p.west, "drained", named("r", 0, 10))
        p.command("switchover", p.east)
        following = p.layout["clusters"]["east"]["clients"]
        seen += (passes(lambda: trim(following, "drained", 10)),)
        found = [limit for limit, shows in zip(LIMITS, seen) if shows]
        need(not found, ", ".join(found))
        return "nothing was taken back"


main(check, known=", ".join(LIMITS), mode="async")
