"""As start_behind_a_cut_line.py, with members that log in over SASL."""

from lib import main, need, pair
from polling import stranded
from rights import PASSWORD, crossed, linked, topic
from secured import Keys


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay", ["first"])
        keys.set_password("east", "shop", PASSWORD)
        keys.grant("east", "shop", "TOPIC", "eu.pay")
        keys.grant("east", "shop", "GROUP", "eu.", pattern="PREFIXED")
        linked(keys, "eu", "east", "west", "--follow-listener", "CLIENTS")
        crossed(keys, "shop")
        p.lag()
        late = stranded(p.clients, "eu.pay", **keys.login("shop", PASSWORD))
        need(not late, f"members {late} have read nothing")
        return "every member reads"


main(check)
