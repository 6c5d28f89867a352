"""All three sites lose each other, on a link with automatic failover.

`failover --all-links` must give each refusal's code, and must not say that a cluster without a lease goes on writing.
Once the writer has been told to continue alone, the standby must not fail over when it reaches the witness again."""

import json

from lib import attempt, expect, main, named, need, pair, read, until, write
from nodes import Log, Writer, checked
from synchronous import await_zero_loss, make_synchronous


def flip_all(cluster):
    done = attempt("failover", "--bootstrap-server", cluster, "--all-links", "--json")
    return done.returncode, json.loads(done.stdout)["links"][0]


def continues_alone(p):
    done = attempt("continue-alone", "--bootstrap-server", p.east, "--vouch-peer-dead")
    need(done.returncode == 0 or "automatically" in done.stderr, f"continue-alone failed: {done.stderr}")
    return done.returncode == 0


def has_decided(p):
    need(p.command("status", p.west)["phase"] == "FOLLOWING", "the standby deposed a writer that went on alone")
    return "told to continue alone" in checked(p.west)[1]


def degrade_unheard(p):
    """A writer may store that it is degraded while no grantor hears of it. That must let no write pass."""
    make_synchronous(p, "never")
    writer = Writer(p.east, "steady")
    until(lambda: writer.acks, "a first write")
    log = Log(p, "east")
    p.act("isolate", "east")
    p.command("link alter", p.east, "--degrade-after", "1s")
    log.wait_for("protection=DEGRADED")
    until(lambda: "no-lease" in checked(p.east)[1], "the writer has no lease")
    passed, copied = len(writer.acks), len(read(p.west, "steady"))
    expect(passed <= copied, f"{passed} writes were acknowledged, and the standby has {copied}")
    p.act("heal", "east")
    await_zero_loss(p)


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(orders=1, steady=1)
        answer = flip_all(p.west)[1]
        expect(answer.get("code") == "writer-alive", f"the refusal lacks its code: {answer}")

        degrade_unheard(p)
        p.command("link alter", p.east, "--auto-failover", "on", "--degrade-after", "never")
        await_zero_loss(p)
        for site in ("west", "east"):
            p.act("isolate", site)
        until(lambda: "no-lease" in checked(p.east)[1], "the writer has no lease")
        status, answer = flip_all(p.east)
        expect(
            status == 1 and "continue-alone" in answer["error"], f"a link without a lease passes for written: {answer}"
        )

        until(lambda: continues_alone(p), "the writer may continue alone", 90)
        write(p.east, "orders", named("alone", 0, 10))
        p.act("heal", "west")
        until(lambda: has_decided(p), "the standby decides")
        return "the writer that went on alone stayed the only one"


main(check)
