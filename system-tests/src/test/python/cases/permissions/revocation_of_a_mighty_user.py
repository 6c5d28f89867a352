"""Two applications have a broker's rights on each cluster. What the writer takes from them, the standby must take too, and
it must give them back only that. A deleted user, by which brokers could log in, must be named. Principals that a protected link
gains must have their permissions on the standby whenever it counts as level.
A standby that must put a revocation off, since the writer has yet to call it, must not confirm that."""

import re
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import (
    AclBindingFilter,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialDeletion,
    UserScramCredentialUpsertion,
)

from lib import admin, attempt, main, need, pair, until
from nodes import SPARE, Gateway, checked, configure, nodes
from stock import AUTHORIZER, acl, acls, need_all, soon
from synchronous import await_zero_loss, make_synchronous

GRANTS = {"allow mighty read topic pay", "allow mirror read topic pa+"}
RIGHTS = {"allow mighty all cluster kafka-cluster", "allow mirror cluster_action cluster kafka-cluster"}
DENIAL, PRUNED, NEW = "deny mirror write topic pay", "allow mighty write topic pay", "allow mighty read group g"
SHA = ScramMechanism.SCRAM_SHA_512


def finish(futures):
    for each in futures.values():
        each.result(60)


def revoke(client, *texts):
    finish(client.delete_acls([acl(text, AclBindingFilter) for text in texts]))


class Garbling(Gateway):
    """Stretches the moment in which a new driver has had the writer's other calls, but not the one for its permissions."""

    on = True

    async def serve(self, reader, writer):
        class Garbled:
            async def read(self, size):
                data = await reader.read(size)
                return data.replace(b"ReadPermissions", b"NoSuchCallAtAll") if Garbling.on else data

        await super().serve(Garbled(), writer)


def waits_for_the_standby(p, east):
    grant, standby = "allow mighty read topic ledger", nodes(p, "west")[0]
    for client in admin(p.west), east:
        finish(client.create_acls([acl(grant)]))
    p.act("stop", "west")
    settings = Path(standby["dir"], "server.properties").read_text()
    listeners = re.findall(r"^listeners=(.*)", settings, re.M)[-1]
    configure(standby, {"listeners": listeners.replace(str(standby["ports"]["PEER"]), str(SPARE))})
    Garbling(standby["ports"]["PEER"], SPARE)
    p.act("start", "west")
    west, asked = admin(p.west), acl(grant, AclBindingFilter)
    try:
        east.delete_acls([asked], request_timeout=15)[asked].result()
    except KafkaException:
        Garbling.on = False
        need(soon(lambda: grant not in acls(west), 60), "the revocation never crossed")
    return grant not in acls(west)


def set_password(client, password):
    upsertion = UserScramCredentialUpsertion("mighty", ScramCredentialInfo(SHA, 4096), password)
    finish(client.alter_user_scram_credentials([upsertion]))


def outdated(p):
    return [problem for problem in checked(p.west)[1].split(" | ") if problem.startswith("access-outdated")]


def check_what_stays_behind(p, east, west):
    """Neither a password nor a right on the cluster crosses, so `check` must fail until both are changed on the standby."""
    right = "allow mighty alter cluster kafka-cluster"
    for client in west, east:
        finish(client.create_acls([acl(right)]))
    need(not outdated(p), "what both clusters were given alike is named")
    set_password(east, b"new")
    revoke(east, right)
    need(
        soon(lambda: any("SCRAM(mighty" in each and "ALTER CLUSTER" in each for each in outdated(p))),
        "the standby keeps an old password or right, and nothing says so",
    )
    need(checked(p.west)[0], "check passes with an old password")
    set_password(west, b"new")
    revoke(west, right)
    need(soon(lambda: not outdated(p)), "the standby's own changes do not end the problem")


def check():
    with pair("--combined", *AUTHORIZER) as p:
        east, west = admin(p.east), admin(p.west)
        for client in west, east:
            finish(client.create_acls([acl(text) for text in {*RIGHTS, *GRANTS, PRUNED}]))
            set_password(client, b"secret")
        await_zero_loss(p)
        check_what_stays_behind(p, east, west)
        revoke(west, PRUNED)
        revoke(east, *GRANTS)
        finish(east.create_acls([acl(NEW), acl(DENIAL)]))
        finish(east.alter_user_scram_credentials([UserScramCredentialDeletion("mighty", SHA)]))
        checks = {
            "the standby keeps a revoked grant": soon(lambda: not GRANTS & acls(west)),
            "the standby lacks a denial": soon(lambda: DENIAL in acls(west)),
            "a deleted user is not named": soon(lambda: "has deleted SCRAM(mighty" in checked(p.west)[1]),
            "a grant crossed": NEW not in acls(west),
            "the standby's deletion reached the writer": PRUNED in acls(east),
        }
        revoke(east, NEW)
        finish(east.create_acls([acl(text) for text in {*GRANTS, NEW}]))
        checks["a grant that is made again stays away"] = soon(lambda: acls(west) >= GRANTS)
        checks["a grant that the standby never had is not named"] = soon(
            lambda: "User:mighty ALLOW READ GROUP" in checked(p.west)[1]
        )
        checks["a grant that the standby never had crossed"] = NEW not in acls(west)
        revoke(east, DENIAL)
        checks["the standby keeps a lifted denial"] = soon(lambda: DENIAL not in acls(west))

        p.command("link alter", p.east, "--principals", "mighty")
        make_synchronous(p, "never")
        finish(east.create_acls([acl("allow late read topic pay")]))
        widen = ("link", "alter", "--bootstrap-server", p.east, "--principals", "mighty|late")
        p.lag()
        checks["a protected link gained a principal behind a cut line"] = attempt(*widen).returncode
        p.act("heal", "east")
        until(lambda: attempt(*widen).returncode == 0, "the link gains a principal")
        await_zero_loss(p)
        checks["the standby lacks a new principal's grant"] = "allow late read topic pay" in acls(west)
        checks["a revocation was confirmed while the standby put it off"] = waits_for_the_standby(p, east)
        need_all(checks)
        return "only revocations crossed, and a new principal's grant did in time"


main(check)
