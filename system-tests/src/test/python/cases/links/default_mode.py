"""A link that is made with no mode named, as the sandbox's is, is synchronous.
An asynchronous link stays so when its `link create` is repeated, until someone runs the command that `check` gives."""

import json

from lib import attempt, main, named, need, pair, read, twinlog, write
from nodes import link
from synchronous import await_zero_loss, protection


def create(p):
    done = link(p, *(p.layout["clusters"][name]["peer"] for name in ("east", "west")))
    need(done.returncode == 0, f"link create: {done.stderr}")


def problems(p):
    return json.loads(attempt("check", "--bootstrap-server", p.east, "--json").stdout)["problems"]


def check():
    with pair("--combined") as p:
        need(protection(p, p.west) != "asynchronous", "the sandbox's link is asynchronous")
        p.command("link alter", p.east, "--mode", "async")
        create(p)
        need(protection(p, p.east) == "asynchronous", "a repeated link create changed the mode")
        remedies = {each["code"]: each["remedy"] for each in problems(p)}
        need("asynchronous" in remedies, f"check does not warn: {remedies}")
        # A slow machine must not degrade the link just before the region dies.
        said = twinlog(*remedies["asynchronous"].split("'")[1].split()[1:], "--degrade-after", "never")
        need("round_trip_ms" in said, f"no cost was told: {said}")
        await_zero_loss(p)
        need(all(each["code"] != "asynchronous" for each in problems(p)), "check still warns")

        p.topics(t=1)
        write(p.clients, "t", named("a", 0, 10))
        need(p.fail_over()[0]["lossless"] and read(p.west, "t") == named("a", 0, 10), "the failover lost something")
        return "new links are synchronous, and others keep their mode"


main(check)
