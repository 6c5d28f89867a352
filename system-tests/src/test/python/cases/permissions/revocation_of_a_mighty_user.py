"""Two applications have a broker's rights on each cluster. What the writer takes from them, the standby must take too, and
it must give them back only that. The writer must refuse to withdraw what cannot cross while the standby has it.
What it withdraws while the standby is away must be named. Principals that a protected link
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


def is_refused(change):
    try:
        change()
    except KafkaException as refusal:
        need("there first" in refusal.args[0].str(), f"refused for another reason: {refusal}")
        return True
    return False


def delete_user(client):
    finish(client.alter_user_scram_credentials([UserScramCredentialDeletion("mighty", SHA)]))


def without_the_standby(p, *changes):
    p.lag()
    for change in changes:
        change()
    p.act("heal", "east")
    await_zero_loss(p)


def check_lesser_rights(east, west):
    """Those of a principal that is no broker go with the writer's, and return only where they were."""
    shared, writers = (f"allow plain {right} cluster kafka-cluster" for right in ("alter", "describe"))
    finish(west.create_acls([acl(shared)]))
    finish(east.create_acls([acl(shared), acl(writers)]))
    need(soon(lambda: shared in acls(west)), "inconclusive: the standby's own grant")
    revoke(east, shared, writers)
    need(soon(lambda: shared not in acls(west)), "the standby keeps a revoked right on the cluster")
    for right in writers, shared:
        finish(east.create_acls([acl(right)]))
    need(soon(lambda: shared in acls(west)), "a right that is given again stays away")
    need(writers not in acls(west), "a right on the cluster crossed")


def check_what_stays_behind(p, east, west):
    """Neither a password nor a right on the cluster crosses, so the standby must go first. If it was away, `check` must fail
    until both are changed there."""
    right = "allow mighty alter cluster kafka-cluster"
    for client in west, east:
        finish(client.create_acls([acl(right)]))
    until(lambda: right in acls(east), "the writer's broker has the right")
    need(not outdated(p), "what both clusters were given alike is named")
    changes = (lambda: set_password(east, b"new"), lambda: revoke(east, right))
    need(all(map(is_refused, (*changes, lambda: delete_user(east)))), "the writer withdrew what the standby accepts")
    need(right in acls(east), "a refused revocation took effect")
    without_the_standby(p, *changes)
    need(
        soon(lambda: any("SCRAM(mighty" in each and "ALTER CLUSTER" in each for each in outdated(p))),
        "the standby keeps an old password or right, and nothing says so",
    )
    need(checked(p.west)[0], "check passes with an old password")
    set_password(west, b"new")
    revoke(west, right)
    need(soon(lambda: not outdated(p)), "the standby's own changes do not end the problem")
    need(not is_refused(lambda: set_password(east, b"new")), "a password is refused after the standby's")
    need(is_refused(lambda: delete_user(east)), "the standby's new password let the writer delete the user")


def check():
    with pair("--combined", *AUTHORIZER) as p:
        east, west = admin(p.east), admin(p.west)
        for client in west, east:
            finish(client.create_acls([acl(text) for text in {*RIGHTS, *GRANTS, PRUNED}]))
            set_password(client, b"secret")
        await_zero_loss(p)
        check_what_stays_behind(p, east, west)
        check_lesser_rights(east, west)
        revoke(west, PRUNED)
        revoke(east, *GRANTS)
        finish(east.create_acls([acl(NEW), acl(DENIAL)]))
        without_the_standby(p, lambda: delete_user(east))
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
