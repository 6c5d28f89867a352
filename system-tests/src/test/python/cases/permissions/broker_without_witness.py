"""One of the writer's brokers has a certificate that the witness does not trust. It would have no lease once the standby is
lost, so `check` must name it until that is mended. Likewise if its login to the other cluster is wrong."""

import subprocess

from lib import Short, main, need, pair, until
from nodes import checked, configure, nodes
from secured import Keys

KEY_STORE = "witness.ssl.keystore.location"
LOGIN = "peer.sasl.jaas.config"


def check():
    with pair("--secured", "--combined", brokers=2) as p:
        keys, missed = Keys(p), nodes(p, "east")[1]
        stranger = f"{keys.dir}/stranger.p12"
        key = ("-genkeypair", "-keyalg", "EC", "-dname", "CN=east", "-keystore", stranger, "-storepass", keys.secret)
        subprocess.run(["keytool", *key], check=True, capture_output=True)
        until(lambda: checked(p.east, *keys.operator)[0] == 0, "check passes")
        configure(missed, {KEY_STORE: stranger}, "twinlog.properties")
        p.act("stop", "witness")
        p.act("start", "witness")
        try:
            until(lambda: f"broker {missed['id']} to the witness" in checked(p.west, *keys.operator)[1], "it is named")
        except Short:
            raise Short(f"check does not name the broker: {checked(p.west, *keys.operator)}") from None
        need(checked(p.east, *keys.operator)[0] == 1, "the writer's check passes")
        configure(missed, {KEY_STORE: f"{keys.dir}/east.key.p12"}, "twinlog.properties")
        until(lambda: checked(p.east, *keys.operator)[0] == 0, "check passes again")

        with open(f"{missed['dir']}/twinlog.properties") as file:
            login = next(line for line in file if line.startswith(LOGIN)).strip().split("=", 1)[1]
        configure(missed, {LOGIN: login.removesuffix('";') + 'wrong";'}, "twinlog.properties")
        p.act("stop", f"east/{missed['id']}")
        p.act("start", f"east/{missed['id']}")
        try:
            until(lambda: f"{missed['id']} cannot connect" in checked(p.west, *keys.operator)[1], "it is named")
        except Short:
            raise Short(f"check does not name the wrong login: {checked(p.west, *keys.operator)}") from None
        configure(missed, {LOGIN: login}, "twinlog.properties")
        until(lambda: checked(p.east, *keys.operator)[0] == 0, "check passes with the right login", 120)
        return "check named the broker both times"


main(check)
