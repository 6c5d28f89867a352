"""The link reaches the writer through an alias, which the disaster plan points at the new writer. `lost` and `verify` must
still find the old one, at whichever address they start. The clusters also allow only short transactions, and a replay must
keep to that."""

from books import answer, create, fail_over, replay, settle, values
from lib import main, named, need, pair, write
from nodes import SPARE, Gateway, nodes


def check():
    with pair("--combined", "--set", "transaction.max.timeout.ms=9000") as p:
        alias = Gateway(SPARE, nodes(p, "east")[0]["ports"]["PEER"])
        create(p, "pay")
        p.command("link alter", p.west, "--peer", f"127.0.0.1:{SPARE}")
        settle(p, "west")
        p.command("link pause", p.west)
        write(p.east, "pay", named("lost", 0, 5))
        fail_over(p, "east")
        p.command("link resume", p.west)
        p.act("start", "east")
        answer("link", "resume", "--bootstrap-server", p.east)
        p.command("rejoin", p.east)
        alias.to = nodes(p, "west")[0]["ports"]["PEER"]

        for verb in ["lost", "verify"] * 4:
            code, document = answer(verb, "--bootstrap-server", p.west)
            need(code == 0, f"{verb} exits {code} with {document}")
        outcome = replay(p, "east", "west", "--all")
        need(values(p.west, "pay") == named("lost", 0, 5), f"the replay gives {outcome}")
        return "lost, verify and the replay work"


main(check, mode="async")
