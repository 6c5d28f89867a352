"""The writer's volumes go back to a snapshot from after its witness was lost, and before that was replaced. The other cluster
writes by now, and the snapshot reaches only the former witness, which has returned. The operator has done what `check` advised.
With CONTROL=1 the operator has not, which is the known issue."""

from lib import CONTROL, comes_true, main, need, pair, until
from linking import create_topics
from nodes import SPARE, acknowledged, begin, checked, configure, nodes
from restores import roll_back, take_snapshot
from synchronous import await_zero_loss


def warns_of(p, url):
    return f"The former witness {url} " in checked(p.west)[1]


def follow_advice(p, cluster):
    url = p.layout["clusters"][cluster]["witness_url"]
    need(comes_true(lambda: warns_of(p, url), 20), f"check does not name the former witness of {cluster}")
    configure(nodes(p, cluster)[0], {"former.witnesses": url}, "twinlog.properties")
    need(comes_true(lambda: not warns_of(p, url), 20), f"the warning stays: {checked(p.west)}")


def stage(p):
    create_topics(p, "t")
    await_zero_loss(p)
    for cluster in "east", "west":
        p.act("cut", cluster, "--to", "witness")
    p.act("stop", "east")
    take_snapshot(p, "east")
    p.act("start", "east")
    need(acknowledged(p.east, "t", 60), "inconclusive: the writer has not resumed")
    p.command("link alter", p.east, "--witness", f"http://127.0.0.1:{SPARE}")
    until(lambda: checked(p.west)[0] == 0, "check passes with the new witness")
    for cluster in () if CONTROL else ("east", "west"):
        follow_advice(p, cluster)
    await_zero_loss(p)
    p.act("kill", "east")
    p.command("failover", p.west, "--accept-loss")
    need(acknowledged(p.west, "t", 30), "the new writer takes no write")

    roll_back(p, "east")
    p.act("heal", "east")
    p.act("cut", "west", "--to", "east")
    p.lag()
    p.act("start", "east")
    need(not acknowledged(p.east, "t", 15), "both clusters take writes")
    problems = checked(p.east)[1]
    need("former.witnesses" in problems, f"the snapshot does not say why it has no witness: {problems}")
    return "one writer"


def check():
    witness = begin("witness", "--listen", f"127.0.0.1:{SPARE}")
    try:
        with pair("--combined") as p:
            return stage(p)
    finally:
        witness.kill()


main(check, known="both clusters take writes" if CONTROL else None)
