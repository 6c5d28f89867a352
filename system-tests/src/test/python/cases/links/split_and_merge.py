"""An application is split off under running clients of Java, Streams and librdkafka, and switched over alone. A region is lost
and rejoins, and the links are merged again. No move ends protection, and what cannot be safe is refused with its names."""

from confluent_kafka import Producer

from lib import QUIET, attempt, comes_true, expect, main, need, pair, read, until
from linking import await_ready
from moving import CARDS, SPLIT, allow_moves, events, refusal, selections
from straddling import LINKS, Clients, make_topics

MERGE = ("link", "merge", "--link", "cards", "--into", "main")


def refuses(cluster, command, *reasons):
    said = refusal(cluster, *command)
    expect(all(reason in said for reason in reasons), f"{command} was not refused for {reasons}: {said}")


def is_protected(p, cluster, *links):
    return all(p.command("status", cluster, "--link", link)["protection"] == "zero-loss" for link in links)


def names_what_it_would_cut(p):
    before = selections(p.east)
    found = p.command("link split", p.east, *SPLIT[2:], *CARDS[:4], "--dry-run")
    cut = found["spanning_transactions"]
    expect(sorted(cut)[:2] == ["cards-java", "cards-rd"], f"the dry run names the transactions {cut}")
    expect(cut.get("cards-java") == {"cards": ["topic cards.txn"], "main": ["transactional ID cards-java"]}, cut)
    groups = sorted(found["spanning_groups"])
    expect(groups == ["cards-modern", "main-classic", "main-rd"], f"the dry run names the groups {groups}")
    refuses(p.east, (*SPLIT, *CARDS[:4]), "transactional ID cards-java", "--drop-in-use")
    refuses(p.west, (*SPLIT, *CARDS), "give the command to the writer")
    expect(selections(p.east) == before, f"a refusal left {selections(p.east)}")


def gives_up_for_an_open_transaction(p):
    # The split first makes its link, which may take over a minute on a slow machine.
    slow = {"transactional.id": "cards-slow", "transaction.timeout.ms": 600_000}
    producer = Producer({"bootstrap.servers": p.clients, **slow, **QUIET})
    producer.init_transactions()
    producer.begin_transaction()
    producer.produce("cards.misc", "slow")
    producer.flush()
    refuses(p.east, (*SPLIT, *CARDS, "--timeout", "1s"), "given up", "cards-slow")
    producer.commit_transaction()


def moves(p, writer, standby, command, *flags):
    """As the writer's history shows, no link stopped waiting for its standby."""
    dry_run = (*command, *flags, "--dry-run", "--bootstrap-server", writer)
    if not comes_true(lambda: attempt(*dry_run).returncode == 0, 120):
        need(False, f"the links did not become fit for {command}: {attempt(*dry_run).stderr}")
    before = events(p, writer, "main")
    moved = p.command(" ".join(command[:2]), writer, *command[2:], *flags, "--timeout", "60s")
    expect(selections(writer) == selections(standby), f"{selections(writer)} is not {selections(standby)}")
    until(lambda: events(p, writer, "main").count("names-moved") > before.count("names-moved"), "the move's event")
    expect(events(p, writer, "main").count("degraded") == before.count("degraded"), f"{command} degraded main")
    until(lambda: is_protected(p, standby, *selections(standby)), f"protection after {command}")
    return moved


def fail_over(p, dead, survivor):
    until(lambda: is_protected(p, survivor, "main"), "main protected")
    p.act("kill", dead)
    need(p.command("failover", survivor, "--link", "main")["lossless"], "inconclusive: the failover was lossy")


def check():
    with pair("--combined") as p:
        make_topics(p, "java", "txn", "rd", "misc")
        p.command("link alter", p.east, "--degrade-after", "never")
        whole = selections(p.east)
        clients = Clients(p)
        clients.go_on("at first", *LINKS)
        until(lambda: all(is_protected(p, side, "main") for side in (p.east, p.west)), "main protected")
        refuses(p.east, (*SPLIT, *CARDS), "cannot move between links in this release")
        allow_moves(p)
        names_what_it_would_cut(p)
        gives_up_for_an_open_transaction(p)

        moved = moves(p, p.east, p.west, SPLIT, *CARDS)
        expect("cards.txn" in moved["topics"] and "main.txn" not in moved["topics"], f"it moved {moved['topics']}")
        clients.go_on("after the split", *LINKS)
        p.command("link alter", p.east, "--link", "cards", "--degrade-after", "1s")
        await_ready(p.west, *LINKS)
        p.command("switchover", p.west, "--link", "cards")
        clients.go_on("with the writers apart", *LINKS)
        refuses(p.west, MERGE, "generations 2 and 1", "switch link 'main' over once")

        await_ready(p.east, "cards")
        fail_over(p, "east", p.west)
        clients.go_on("after the failover", *LINKS)
        refuses(p.west, MERGE, "does not answer")
        p.act("start", "east")
        p.command("rejoin", p.east, "--link", "main")
        p.command("link alter", p.west, "--link", "cards", "--degrade-after", "never")
        until(lambda: is_protected(p, p.west, *LINKS), "both links protected", 120)

        moves(p, p.west, p.east, MERGE)
        expect(selections(p.west) == whole, f"the merge left {selections(p.west)}")
        clients.go_on("after the merge", *LINKS)
        fail_over(p, "west", p.east)
        clients.go_on("after the merged link's failover", *LINKS)
        counts = clients.finish()
        for name in LINKS:
            wanted = [str(n) for n in range(counts[f"{name}:committed"])]
            need(read(p.east, f"{name}.txn") == wanted, f"the transactions of {name} are not those that committed")
        return f"nothing was lost, doubled or skipped: {dict(counts)}"


main(check)
