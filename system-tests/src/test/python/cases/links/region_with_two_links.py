"""A standby with two links is installed again, and given the one in the later generation first. It must not be promoted until
it has both. Then the machines that it replaced come back. They must not rejoin until the operator takes them back."""

from lib import attempt, main, named, need, pair, read, until, write
from linking import await_ready, create_topics, link
from nodes import checked


def refusal(*command):
    done = attempt(*command)
    need(done.returncode != 0, f"{command} succeeded")
    return done.stdout + done.stderr


def commands_for_every_link(p):
    verified = p.command("verify", p.west, "--all-links")["links"]
    need({(e["link"], e["identical"]) for e in verified} == {("main", True), ("ledger", True)}, f"{verified}")
    await_ready(p.west, "main", "ledger")
    said = refusal("link", "alter", "--bootstrap-server", p.east, "--all-links", "--topics", "x")
    need("--link" in said, f"one pattern for all links is refused for another reason: {said}")
    p.command("link alter", p.east, "--all-links", "--throttle", "7MB")
    throttles = [e["throttle_bytes_per_second"] for e in p.command("link list", p.east)["links"]]
    need(len(throttles) == 2 and all(throttles), f"the links' throttles are {throttles}")
    p.command("rehearsal start", p.west, "--link", "ledger", "--port-offset", 50)
    need("ledger" in str(p.command("rehearsal discard", p.west)), "the only rehearsal was not found without --link")


def check():
    with pair("--combined", "--no-link", rtt_ms=10) as p:
        create_topics(p, "main.t", "ledger.t")
        for name in ("main", "ledger"):
            link(p, name, "--topics", f"{name}.*", "--groups", f"{name}.*")
        await_ready(p.west, "main", "ledger")
        p.act("backup", "west")
        p.act("rebuild", "west")
        p.act("start", "west")
        writer = ["--writer", p.layout["clusters"]["east"]["peer"]]

        p.command("link replace-standby", p.east, *writer, "--vouch-peer-dead", "--link", "ledger")
        p.command("rejoin", p.west, "--link", "ledger")
        for cluster in (p.west, p.east):
            status, problems = checked(cluster, "--link", "ledger")
            need(status != 0 and "links-missing" in problems, f"a partly linked standby: {problems or 'READY'}")
        said = refusal("failover", "--bootstrap-server", p.west, "--link", "ledger", "--depose-live-writer")
        need("--all-links" in said, f"the failover is refused for another reason: {said}")

        p.command("link replace-standby", p.east, *writer, "--vouch-peer-dead", "--all-links")
        await_ready(p.west, "main", "ledger")
        write(p.east, "main.t", named("r", 0, 50))

        p.act("restore", "west")
        p.act("start", "west")
        until(lambda: "replaced: " in checked(p.west, "--link", "main")[1], "the old standby knows of its successor")
        said = refusal("rejoin", "--bootstrap-server", p.west, "--all-links")
        need("taken this one's place" in said, f"the rejoin is refused for another reason: {said}")
        refusal("link", "replace-standby", "--bootstrap-server", p.east, *writer, "--all-links")

        p.command("link replace-standby", p.east, *writer, "--vouch-peer-dead", "--all-links")
        await_ready(p.west, "main", "ledger")
        p.command("switchover", p.west, "--all-links")
        write(p.west, "main.t", named("r", 50, 60))
        await_ready(p.east, "main", "ledger")
        p.command("switchover", p.east, "--all-links")
        write(p.east, "main.t", named("r", 60, 70))
        until(lambda: read(p.west, "main.t") == named("r", 0, 70), "the whole copy")
        commands_for_every_link(p)
        return "the links went over in any order, and back to the old machines on the operator's word"


main(check)
