"""A level link keeps no recovery point, and a pipeline commits to two topics all the time. EXIT chooses the way out of that order.
Whatever opens must have only whole commits, with their offsets, and all that the standby's readers saw."""

import json
import os
import shutil
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

import lib
import restores
from coordinators import ONE_LOG
from lib import QUIET, admin, attempt, comes_true, committed, main, need, pair, say, twinlog, until, write
from logs import configure, state
from markers import place
from misspelling import before, before_west
from nodes import SPARE, Log, checked, nodes, pids, restart
from nodes import begin as in_background
from nodes import configure as configure_node
from ordered import await_order, figures, is_in_order, order_without_transactions
from restores import await_problem
from settling import Payer, links
from synchronous import Attempt, Write, await_zero_loss, make_synchronous, protection

order_without_transactions()
TOPICS = ("debit", "credit")


def read(servers, topic):
    """A fetch that waits for the next commit never finds the end."""
    return lib.read(servers, topic, **{"fetch.wait.max.ms": 10})


class Teller(threading.Thread):
    """Its group's offset in the first topic counts its commits. It ends at its first error."""

    def __init__(self, p, topics=TOPICS, name="teller", pause=0.1):
        super().__init__(daemon=True, name=name)
        self.servers, self.topics, self.done = p.clients, topics, threading.Event()
        self.may_commit, self.uncommitted = threading.Event(), False
        self.may_commit.set()
        self.pause = pause
        self.start()

    def run(self):
        settings = {"bootstrap.servers": self.servers, **QUIET}
        producer = Producer({**settings, "transactional.id": self.name, "linger.ms": 0})
        group = Consumer({**settings, "group.id": self.name}).consumer_group_metadata()
        with suppress(KafkaException):
            producer.init_transactions(60)
            for number in range(1, 1_000_000):
                producer.begin_transaction()
                for topic in self.topics:
                    producer.produce(topic, str(number), partition=0)
                producer.send_offsets_to_transaction([TopicPartition(self.topics[0], 0, number)], group, 60)
                producer.flush(60)
                self.uncommitted = not self.may_commit.is_set()
                self.may_commit.wait()
                producer.commit_transaction(60)
                if self.done.wait(self.pause):
                    return

    def end(self):
        self.done.set()


def begin(p):
    p.topics(**dict.fromkeys((*TOPICS, "extra"), 1))
    await_order(p, p.west)
    teller = Teller(p)
    await_commits(p.west)
    return teller


def await_commits(servers, topic="debit"):
    earlier = len(read(servers, topic))
    until(lambda: len(read(servers, topic)) > earlier + 3, f"more commits in {topic}")


def need_whole(servers, where, least, topics=TOPICS, group="teller", may_wait=False):
    debits, credits = (read(servers, topic) for topic in topics)
    need(debits == credits, f"{where} has {len(debits)} debits and {len(credits)} credits")
    need(len(debits) >= least, f"{where} has {len(debits)} commits, and a reader of the standby saw {least}")
    if may_wait and any(
        each.startswith("group_behind_results") and group in each for each in checked(servers)[1].split(" | ")
    ):
        return say(where, "has", len(debits), "whole commits, and their group waits for the operator")
    offset = max(0, committed(servers, group, topics[0]))
    need(offset == len(debits), f"{where} has {len(debits)} commits, and the offset of {offset}")
    say(where, "has", len(debits), "whole commits")


def need_closed_until_opened(p):
    for flags in (["--dry-run"], []):
        done = attempt("failover", "--bootstrap-server", p.west, "--accept-loss", "--json", *flags)
        pending = set(json.loads(done.stdout).get("pending", []))
        need({"debit-0", "credit-0"} <= pending, f"with {flags}, only {pending} stay closed: {done.stdout[-300:]}")
    await_problem(p.west, "cut-stuck", "unclean.leader.election.enable")
    say(checked(p.west)[1])
    for topic in TOPICS:
        configure(p.west, topic, {"unclean.leader.election.enable": "true"})
        write(p.west, topic, ["open"])
    say(checked(p.west)[1])


def power():
    """The standby loses power after its writer has died."""
    with pair("--combined") as p:
        begin(p).end()
        p.act("kill", "east")
        p.act("power-loss", "west")
        p.act("start", "west")
        need_closed_until_opened(p)


def image():
    """Its broker starts from an old image of its volume, taken after a clean stop."""
    with pair() as p:
        teller = begin(p)
        [broker] = nodes(p, "west")
        name, disk = f"west/{broker['id']}", Path(broker["log_dir"])
        p.act("stop", name)
        shutil.copytree(disk, f"{disk}.snapshot", ignore=shutil.ignore_patterns("meta.properties"))
        p.act("start", name)
        await_zero_loss(p)
        await_order(p, p.west)
        await_commits(p.west)
        teller.end()
        p.act("kill", "east")
        p.act("stop", name)
        restores.disks = lambda *_: {disk}
        restores.roll_back(p, "west")
        p.act("start", name)
        need_closed_until_opened(p)


def changes():
    """It is rehearsed, loses a topic and gets it again, and is deleted."""
    with pair("--combined") as p:
        teller = begin(p)
        seen = len(read(p.west, "debit"))
        clone = json.loads(twinlog("sandbox", "rehearse", "--dir", p.folder))["bootstrap_servers"]
        need_whole(clone, "the clone", seen)
        p.command("rehearsal discard", p.west)
        need(is_in_order(p, p.west), "the rehearsal has ended the order")

        for names in (("--exclude-topics", "extra", "--drop-in-use"), ("--exclude-topics", "none")):
            p.command("link alter", p.east, *names)
            await_zero_loss(p)
            await_order(p, p.west)
        need("topics-joined" in str(p.command("history", p.east)), "the order began before the added topic joined")
        await_commits(p.west)

        seen = len(read(p.west, "debit"))
        p.command("link delete", p.east)
        until(lambda: not p.command("link list", p.west)["links"], "the standby's end of the link")
        need_whole(p.west, "the former standby", seen)
        teller.end()


def failback():
    """The new writer degrades and dies before the old one has rejoined, and while that lacks some of its coordinators' logs."""
    with pair() as p:
        line = before_west(p)
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        for number, hidden in enumerate(
            ({b"__transaction_state"}, {b"__consumer_offsets"}, {b"TakeBeat", b"TakePoint"})
        ):
            topics, name = (f"debit{number}", f"credit{number}"), f"teller{number}"
            p.topics(**dict.fromkeys(topics, 1))
            make_synchronous(p, "1s")
            await_order(p, p.west)
            teller = Teller(p, topics, name)
            await_commits(p.west, topics[0])
            teller.may_commit.clear()
            until(lambda teller=teller: teller.uncommitted, "a transaction to carry over")
            line.hidden = hidden
            p.command("switchover", p.west)
            teller.may_commit.set()
            await_commits(p.west, topics[0])
            if protection(p, p.west) == "zero-loss":
                p.command("link alter", p.west, "--mode", "async")
            await_commits(p.west, topics[0])
            need(p.command("status", p.east)["phase"].lower() == "rejoining", "inconclusive: it has rejoined")
            seen = len(read(p.east, topics[0]))
            teller.end()
            teller.join()
            p.act("kill", "west")
            line.hidden = frozenset()
            report = p.command("failover", p.east, "--accept-loss")
            need(not report["lossless"], "inconclusive: it was lossless")
            need_whole(p.east, "the old writer", seen, topics, name, may_wait=b"__consumer_offsets" in hidden)
            p.act("start", "west")
            p.command("rejoin", p.west)


def absences():
    """A standby's follower is away as the order ends; so is a writer's coordinator; and the operator turns the order off."""
    with pair(*ONE_LOG, brokers=2) as p:
        teller = begin(p)
        (_, second), (leader, follower) = ([node["id"] for node in nodes(p, name)] for name in ("east", "west"))
        place(p.west, "debit", leader, follower)
        p.act("stop", f"west/{follower}")
        await_zero_loss(p)
        await_order(p, p.west)
        log = Path(p.layout["clusters"]["west"]["controllers"][0]["dir"], "node.log")
        elections = log.read_text().count("existing partition debit-0 ")
        p.command("link alter", p.east, "--mode", "async")
        until(lambda: figures(p, p.west).get("recovery_point_rest_age_ms") is not None, "a point")
        need(
            log.read_text().count("existing partition debit-0 ") > elections,
            "the copy went on under the epoch of its follower",
        )
        p.act("start", f"west/{follower}")
        make_synchronous(p, "1s")
        await_order(p, p.west)

        for keeps in ("true", "false"):
            for node in nodes(p, "west"):
                configure_node(node, {"keep.recovery.point": keeps}, "twinlog.properties")
            restart(p, "west")
            await_zero_loss(p)
            until(lambda keeps=keeps: is_in_order(p, p.west) == (keeps == "false"), f"keep.recovery.point={keeps}")
            await_commits(p.west)

        teller.end()
        teller.join()
        place(p.east, "__transaction_state", second)
        p.act("stop", f"east/{second}")
        need(state(p.east, "__transaction_state").leader < 0, "inconclusive: the coordinator has a leader")
        write(p.east, "extra", ["heard"])
        need(is_in_order(p, p.west), "inconclusive: the order has ended")
        p.lag()
        unheard = Write(p.east, "extra", "unheard")
        await_problem(p.east, "writes-wait", "__transaction_state-0")
        need(not unheard.is_acknowledged(3), "a write has passed beside a coordinator that may live")
        p.act("heal", "east")
        need(unheard.is_acknowledged(60), "the writes still wait, although the standby has heard")


def neighbours():
    """One link is in order and the other asynchronous. The first fails over behind a cut line, and then the second."""
    with pair("--no-link") as p:
        links(p, 2, "near", "far")
        p.command("link alter", p.east, "--link", "far", "--mode", "async")
        p.clients = p.east
        await_order(p, p.west, "--link", "near")
        tellers = [Teller(p, (name,), name) for name in ("near", "far")]
        for name in ("near", "far"):
            await_commits(p.west, name)
        p.lag()
        await_commits(p.east, "near")
        seen = {name: len(read(p.west, name)) for name in ("near", "far")}
        p.act("kill", "east")
        for teller in tellers:
            teller.end()
            p.command("failover", p.west, "--link", teller.name, "--accept-loss")
            need_whole(p.west, teller.name, seen[teller.name], (teller.name, teller.name), teller.name)


def waiting():
    """An owed commit has yet to send its markers when the next point is taken. Its offsets count already."""
    with pair("--no-link", *ONE_LOG) as p:
        line = before(p, "east")
        links(p, 1, "debit")
        p.command("link alter", p.west, "--peer", f"127.0.0.1:{SPARE}")
        make_synchronous(p, "never")
        await_order(p, p.west)
        write(p.east, "debit", ["input"])
        payer = Payer(p.east, "debit", 2, "debit")
        payer.begin()
        payer.add_offset("debit", 1)

        [shadow] = Path(nodes(p, "west")[0]["log_dir"]).glob("*.transactions-0/*.log")
        undecided = shadow.stat().st_size
        # Without the second, the standby cannot enter the order again.
        line.hidden = {b"SendReceipts", b"ConfirmWithLive", b"TakePoint"}
        Attempt(lambda: payer.finish(True))
        until(lambda: shadow.stat().st_size > undecided, "the decision on the standby")
        p.command("link alter", p.east, "--topics", "debit", "--topics", "more")
        until(lambda: committed(p.west, "debit", "debit") == 1, "the owed offset on the standby")
        line.hidden = line.hidden - {b"TakePoint"}
        until(lambda: figures(p, p.west).get("recovery_point_rest_age_ms") is not None, "a point")
        log = Path(nodes(p, "west")[0]["dir"], "node.log")
        say("the point has replaced the bases:", comes_true(lambda: "replaces the bases" in log.read_text(), 5))
        need(read(p.east, "debit") == ["input"], "inconclusive: the markers have landed")

        for target in ("east", "witness"):
            p.act("kill", target)
        report = p.command("failover", p.west, "--accept-loss", "--vouch-peer-dead")
        need(not report["lossless"], "inconclusive: it was lossless")
        kept = read(p.west, "debit")[1:], committed(p.west, "debit", "debit")
        need(kept == (["r0"], 1), f"the commit has these results, and this offset: {kept}")


def lose_driver(p, cluster, words, command):
    """Kills it as it logs these words, in the course of a command."""
    log, running = Log(p, cluster), in_background(*command)
    log.wait_for(words)
    os.kill(pids(p, cluster)[0], signal.SIGKILL)
    running.kill()


def standby_driver_dies(p, writer, standby):
    lose_driver(p, standby, "protection=DEGRADED", ("link", "alter", "--mode", "async", *at(p, writer)))


def writer_driver_dies(p, writer, _):
    lose_driver(p, writer, "protection=DEGRADED", ("link", "pause", *at(p, writer)))
    time.sleep(12)


def one_loses_power(p, writer, standby):
    p.act("cut", writer, "--to", standby)
    until(lambda: protection(p, getattr(p, writer)) != "zero-loss", "the degrading")
    time.sleep(3)
    for verb in ("power-loss", "start"):
        p.act(verb, f"{standby}/{nodes(p, standby)[0]['id']}")


def at(p, cluster):
    return "--bootstrap-server", getattr(p, cluster)


def closed(p, servers):
    reports = [each["report"] for each in p.command("history", servers)["events"] if each["kind"] == "failover"]
    return max(reports, key=lambda report: report["generation"])["pending"]


def midway():
    """Three brokers a side. One dies in the middle of each exit in FAULTS, and a lossy failover follows."""
    faults = {each.__name__: each for each in (standby_driver_dies, writer_driver_dies, one_loses_power)}
    with pair("--combined", brokers=3) as p:
        writer, standby = "east", "west"
        chosen = os.environ.get("FAULTS", ",".join(faults)).split(",")
        for fault in chosen:
            old, new = getattr(p, writer), getattr(p, standby)
            topics = {f"{fault}{n}": (f"debit-{fault}{n}", f"credit-{fault}{n}") for n in range(4)}
            client = admin(old)
            made = client.create_topics([NewTopic(topic, 1, 3) for both in topics.values() for topic in both])
            for each in made.values():
                each.result(60)
            await_zero_loss(p)
            await_order(p, new)
            p.clients = old
            tellers = [Teller(p, both, name, pause=0) for name, both in topics.items()]
            await_commits(new, tellers[-1].topics[0])
            seen = {name: len(read(new, both[0])) for name, both in topics.items()}

            faults[fault](p, writer, standby)
            p.act("kill", writer)
            began = time.monotonic()
            report = p.command("failover", new, "--accept-loss")
            say(fault, f"failed over in {time.monotonic() - began:.1f} s,", report["phase_ms"], report["pending"])
            need(not report["lossless"], "inconclusive: it was lossless")
            need(not report["pending"] or comes_true(lambda new=new: not closed(p, new)), "partitions stay closed")
            for teller in tellers:
                teller.end()
                need_whole(new, teller.name, seen[teller.name], teller.topics, teller.name)
            if fault == chosen[-1]:
                return
            p.act("heal", writer)
            for cluster in (standby, writer):
                p.act("start", cluster)
            attempt("link", "resume", *at(p, standby))
            p.command("rejoin", old)
            p.command("link alter", new, "--mode", "sync")
            writer, standby = standby, writer


def check():
    exits = {each.__name__: each for each in (power, image, changes, failback, absences, neighbours, waiting, midway)}
    need(os.environ.get("EXIT") in exits, f"inconclusive: set EXIT to one of {', '.join(exits)}")
    exits[os.environ["EXIT"]]()
    return "this way out of the order has kept its promise"


main(check)
