"""The standby's controller listener gets a certificate of its own, which lasts ten days. `check` must warn of it."""

import shutil
import subprocess

from lib import main, need, pair
from nodes import checked, configure, nodes
from secured import Keys
from stock import soon


def check():
    with pair("--secured", "--combined") as p:
        keys = Keys(p)
        key, trust = f"{keys.dir}/brief.key.p12", f"{keys.dir}/brief.trust.p12"

        def keytool(store, *more):
            command = ["keytool", "-keystore", store, "-storepass", keys.secret, "-alias", "west", "-noprompt", *more]
            subprocess.run(command, check=True, capture_output=True, cwd=keys.dir)

        shutil.copy(f"{keys.dir}/west.key.p12", key)
        keytool(key, "-selfcert", "-validity", "10", "-ext", "san=ip:127.0.0.1,dns:localhost")
        keytool(key, "-exportcert", "-file", "brief.der")
        keytool(trust, "-importcert", "-file", "brief.der")
        own = "listener.name.controller.ssl"
        configure(nodes(p, "west")[0], {f"{own}.keystore.location": key, f"{own}.truststore.location": trust})
        p.act("stop", "west")
        p.act("start", "west")
        need(
            soon(lambda: "CN=west of controller" in checked(p.west, *keys.operator)[1], 90),
            "check does not warn of the controller's certificate",
        )
        return "check warns of it"


main(check)
