"""Two links share a listener. Running clients of Java, Streams and librdkafka use both while their writers are apart, behind a
cut line, and through a region's death, which stops only its own link. What cannot be safe is refused, and says why."""

import json
from pathlib import Path

from confluent_kafka import Producer

from lib import Short, attempt, comes_true, expect, main, need, pair, read, twinlog, until
from linking import await_ready
from polling import stored
from straddling import LINKS, Clients, follow, make_topics


def refuses(p, reason, *flags):
    try:
        follow(p, "cards", *flags, "--dry-run")
        expect(False, f"link create was not refused for: {reason}")
    except Short as refusal:
        expect(reason in str(refusal), f"not refused for '{reason}': {refusal}")


def share(p):
    follow(p, "main", "--name", "east", "--standby-name", "west")
    refuses(p, "both would have every transactional ID")
    producer = Producer({"bootstrap.servers": p.clients, "transactional.id": "old", "log_level": 0})
    producer.init_transactions()
    producer.begin_transaction()
    producer.produce("main.misc", "x")
    producer.commit_transaction()
    refuses(p, "transactional ID old last wrote link main", "--transactional-ids", "cards-.*|old")
    follow(p, "cards", "--transactional-ids", "cards-.*")
    await_ready(p.west, *LINKS)
    # A change of both links at once, which must not take their listener for a clash.
    file = Path(p.folder, "links.yaml")
    exported = attempt("link", "export", "--bootstrap-server", p.east).stdout
    expect("transactional-ids" in exported, f"the export lacks the IDs: {exported}")
    file.write_text(exported.replace("throttle: 0", "throttle: 1000000"))
    changes = p.command("link apply", p.east, "-f", file, "--dry-run")["changes"]
    expect(sorted(change["link"] for change in changes) == sorted(LINKS), f"link apply plans {changes}")


def answers(clients, order, wanted):
    answer = clients.ask(order)
    expect(wanted in answer, f"'{order}' gave {answer}, and not {wanted}")


def keeps_links_apart(clients):
    answers(clients, "transact main-stray cards.misc", "PolicyViolationException")
    answers(clients, "create main.both cards.both", "send one request for each link")
    answers(clients, "share main-queue cards.java", "read it with a group of that link")


def administers(clients):
    for name in LINKS:
        answers(clients, f"create {name}.new", "done")
        answers(clients, f"set {name}.misc", "done")
    answers(clients, "write main.new cards.new", "written")
    answers(clients, "members main-classic cards-modern", "[1, 1]")
    answers(clients, "share cards-queue cards.java", "read")
    # These are answered in full only while each cluster has just heard the other.
    for order, wanted in {
        "leaders main.java cards.java": "[1, 2]",
        "groups": "[cards-modern, cards-queue, cards-streams, main-classic, main-rd]",
    }.items():
        expect(comes_true(lambda o=order, w=wanted: clients.ask(o) == w), f"'{order}' gives {clients.ask(order)}")


def rehearses_both(p):
    until(lambda: stored(p.west, "main-rd", "cards.rd") > 0, "an offset in the other link's topic")
    clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))["bootstrap_servers"]
    for name in LINKS:
        expect(read(clone, f"{name}.txn"), f"the clone lacks the records of {name}")
    expect(stored(clone, "main-rd", "cards.rd") > 0, "the clone lacks an offset in the other link's topic")
    p.command("rehearsal discard", p.west)


def writers(p):
    return {each["link"]: each["writer_name"] for each in p.command("status", p.east)["links"]}


def check():
    with pair("--combined", "--no-link") as p:
        make_topics(p, "java", "txn", "rd", "misc")
        share(p)
        clients = Clients(p)
        clients.go_on("at first", *LINKS)
        keeps_links_apart(clients)
        rehearses_both(p)

        p.command("switchover", p.west, "--link", "cards")
        clients.go_on("with the writers apart", *LINKS)
        keeps_links_apart(clients)
        administers(clients)
        await_ready(p.east, "cards")
        expect(comes_true(lambda: writers(p) == {"main": "east", "cards": "west"}), f"status names {writers(p)}")

        p.act("cut", "east", "--to", "west")
        clients.go_on("behind a cut line", *LINKS)
        answers(clients, "write main.new cards.new", "written")
        p.act("heal", "east")
        await_ready(p.west, "main")
        p.command("link alter", p.east, "--link", "main", "--degrade-after", "never")
        until(lambda: p.command("status", p.west, "--link", "main")["protection"] == "zero-loss", "main level again")

        p.act("kill", "east")
        # Groups of "main" have lost their coordinator.
        clients.go_on("while main has no writer", "cards", but=("main-classic", "main-rd"))
        need(p.command("failover", p.west, "--link", "main")["lossless"], "inconclusive: the failover was lossy")
        clients.go_on("after the failover", *LINKS)
        counts = clients.finish()
        for name in LINKS:
            wanted = [str(n) for n in range(counts[f"{name}:committed"])]
            need(read(p.west, f"{name}.txn") == wanted, f"the transactions of {name} are not those that committed")
        return f"nothing was lost, doubled or skipped: {dict(counts)}"


main(check)
