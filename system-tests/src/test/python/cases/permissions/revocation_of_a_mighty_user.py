"""Two applications have a broker's rights on each cluster. What the writer takes from them, the standby must take too, and
it must give them nothing. A deleted user, by which brokers could log in, must be named. Principals that a protected link
gains must have their permissions on the standby whenever it counts as level."""

from confluent_kafka.admin import (
    AclBindingFilter,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialDeletion,
    UserScramCredentialUpsertion,
)

from lib import admin, attempt, main, pair, until
from nodes import checked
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


def check():
    with pair("--combined", *AUTHORIZER) as p:
        east, west = admin(p.east), admin(p.west)
        for client in west, east:
            finish(client.create_acls([acl(text) for text in {*RIGHTS, *GRANTS, PRUNED}]))
            password = UserScramCredentialUpsertion("mighty", ScramCredentialInfo(SHA, 4096), b"secret")
            finish(client.alter_user_scram_credentials([password]))
        await_zero_loss(p)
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
        finish(east.create_acls([acl(text) for text in GRANTS]))
        checks["a grant that is made again is not named"] = soon(lambda: "User:mirror ALLOW" in checked(p.west)[1])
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
        need_all(checks)
        return "only revocations crossed, and a new principal's grant did in time"


main(check)
