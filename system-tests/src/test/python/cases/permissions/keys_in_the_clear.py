"""A line without TLS is named by a loopback address, and the writer's broker advertises another: no SCRAM key may cross.
127.1 stands for that other address, since it reaches loopback and is not one of the spellings that are known to."""

from contextlib import suppress

from confluent_kafka.admin import ScramCredentialInfo, ScramMechanism, UserScramCredentialUpsertion

from lib import Short, admin, attempt, main, need, pair, until
from nodes import advertise, nodes, restart


def check():
    with pair() as p:
        east, west = admin(p.east), admin(p.west)

        def add(user):
            info = ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096)
            east.alter_user_scram_credentials([UserScramCredentialUpsertion(user, info, b"secret")])[user].result(30)

        def users():
            return west.describe_user_scram_credentials().result(30)

        def withheld(user):
            said = attempt("check", "--bootstrap-server", p.west).stdout
            return any("has no TLS" in line and user in line for line in said.splitlines())

        add("alice")
        until(lambda: "alice" in users(), "keys cross over loopback")
        broker = nodes(p, "east")[0]
        advertise(broker, f"127.1:{broker['ports']['RELAY']}")
        restart(p, "east")
        with suppress(Short):
            until(lambda: withheld("alice"), "the standby learns the address")
        add("bertha")
        until(lambda: "bertha" in users() or withheld("bertha"), "the standby hears of the user")
        need("bertha" not in users(), "the keys crossed in the clear")
        return "the keys were withheld, and check names their user"


main(check)
