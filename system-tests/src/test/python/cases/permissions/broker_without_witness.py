"""One of the writer's brokers has a certificate that the witness does not trust. It would have no lease once the standby is
lost, so `check` must name it until that is mended."""

import subprocess

from lib import Short, main, need, pair, until
from nodes import checked, configure, nodes
from secured import Keys

KEY_STORE = "witness.ssl.keystore.location"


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
        return "check named the broker"


main(check)
