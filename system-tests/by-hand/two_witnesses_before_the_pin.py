"""The writer loses its witness as the link is made, so none is pinned. Then the line is cut, the writer has that witness again,
and the standby's address leads to another. A failover without the operator's word must not give two writers."""

import time
from urllib.parse import urlparse

from lib import attempt, main, need, pair, say, until
from linking import create_topics
from nodes import SPARE, Gateway, Log, acknowledged, begin

EASTS, WESTS, TWIN = SPARE, SPARE + 1, SPARE + 2


def stage(p):
    east, west = (p.layout["clusters"][name] for name in ("east", "west"))
    first = urlparse(east["witness_url"]).port
    easts, wests = Gateway(EASTS, first), Gateway(WESTS, urlparse(west["witness_url"]).port)
    p.command("open", p.east)
    create_topics(p, "t")
    log = Log(p, "east")
    creation = begin(
        *("link", "create", "--bootstrap-server", p.east, "--writer", east["peer"], "--standby", west["peer"]),
        *("--witness", f"http://127.0.0.1:{EASTS}", "--standby-witness", f"http://127.0.0.1:{WESTS}"),
    )
    log.wait_for("Link changed")
    easts.close()
    need(creation.wait(120) == 0, f"inconclusive: {creation.stdout.read()}")
    until(lambda: p.command("status", p.west)["promotable"], "the standby is armed")

    p.lag()
    wests.close()
    time.sleep(1)
    Gateway(WESTS, TWIN)
    Gateway(EASTS, first)
    need(acknowledged(p.east, "t", 30), "inconclusive: the writer has no lease from its witness")
    time.sleep(5)
    done = attempt("failover", "--bootstrap-server", p.west, "--accept-loss")
    say(done.stderr)
    need(acknowledged(p.east, "t", 10), "inconclusive: the writer has stopped")
    need(not acknowledged(p.west, "t", 10), "both clusters take writes")
    need("--vouch-peer-dead" in done.stderr, "the refusal names no way on")
    return "the failover was refused"


def check():
    twin = begin("witness", "--listen", f"127.0.0.1:{TWIN}")
    try:
        with pair("--combined", "--no-link") as p:
            return stage(p)
    finally:
        twin.kill()


main(check)
