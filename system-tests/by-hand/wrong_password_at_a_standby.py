"""`twinlog` is given a wrong password, and a standby's following listener. It should say that the login failed."""

from pathlib import Path

from lib import attempt, main, need, pair
from secured import Keys


def check():
    with pair("--secured", "--combined") as p:
        keys, wrong = Keys(p), Path(p.folder, "wrong.properties")
        wrong.write_text(Path(keys.operator[1]).read_text().replace(keys.operators_login()["sasl.password"], "wrong"))

        def said(listener):
            servers = p.layout["clusters"]["west"][listener]
            return attempt("status", "--bootstrap-server", servers, "--command-config", wrong).stderr

        need("Could not authenticate" in said("direct"), "inconclusive: the direct listener gives no reason")
        need("Could not authenticate" in said("clients"), "the following listener gives no reason")
        return "both name the login"


main(check, known="^the following listener gives no reason$")
