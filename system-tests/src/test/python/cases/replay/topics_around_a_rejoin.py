"""Topics come and go around a failover, and the rejoin must account for each:

- `refunds` never crossed, so the dry run and the rejoin list it whole;
- the new writer deletes `orders` before the rejoin, and its lost records are reported and do not come back;
- the new writer makes `scratch` and deletes it while the rejoin copies it, which neither hangs nor counts as a loss;
- the old writer deletes `credits` behind the cut, so a transaction that wrote it is not replayed.

Kafka removes the offsets of the first two with them, and their readers must still be known.
"""

import os
import subprocess

from confluent_kafka.admin import NewTopic

from books import answer, create, fail_over, lost, replay, settle, stop_mirroring, transact
from lib import TWINLOG, admin, attempt, create_topic, main, named, need, pair, read, until, write
from logs import commit

LOST = [("debits", 0, 2), ("orders", 100, 130), ("refunds", 0, 20)]


def ranges(report):
    return sorted((e["topic"], e["suffix_start"], e["suffix_end"]) for e in report.get("partitions", []))


def make(client, name):
    create_topic(client, NewTopic(name, 1, 1))


def has_begun(cluster, topic):
    """Whether the copy has records, which a standby shows before its rejoin has ended."""
    folder = f"{cluster['brokers'][0]['dir']}/data/{topic}-0"
    return os.path.isdir(folder) and any(e.name.endswith(".log") and e.stat().st_size for e in os.scandir(folder))


def check():
    with pair() as p:
        east, west = admin(p.east), admin(p.west)
        for topic in ("orders", "debits", "credits"):
            create(p, topic)
        write(p.east, "orders", named("kept", 0, 100))
        settle(p, "west")
        stop_mirroring(p, "east")
        make(east, "refunds")
        write(p.east, "refunds", named("lost", 0, 20))
        write(p.east, "orders", named("lost", 0, 30))
        commit(p.east, "clerks", "refunds", 15)
        commit(p.east, "packers", "orders", 110)
        transact(p.east, "payer", ["debits", "credits"], ["100"])
        until(lambda: read(p.east, "debits") and read(p.east, "credits"), "the commit's markers")
        east.delete_topics(["credits"])["credits"].result(30)
        fail_over(p, "east")
        west.delete_topics(["orders"])["orders"].result(30)
        make(west, "scratch")
        write(p.west, "scratch", [os.urandom(500).hex() for _ in range(30000)])
        p.command("link alter", p.west, "--throttle", "100KB")
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: p.command("status", p.east)["phase"].upper() == "DEPOSED", "the old writer knows")
        wrong = []
        foreseen = answer("rejoin", "--bootstrap-server", p.east, "--dry-run")[1]
        if ranges(foreseen) != LOST:
            wrong.append(f"the dry run gives {foreseen.get('error') or ranges(foreseen)}")

        rejoin = subprocess.Popen(
            [TWINLOG, "rejoin", "--bootstrap-server", p.east], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )
        try:
            until(lambda: has_begun(p.layout["clusters"]["east"], "scratch"), "the rejoin copies scratch")
            need(rejoin.poll() is None, "inconclusive: the rejoin ended before the deletion")
            west.delete_topics(["scratch"])["scratch"].result(30)
            rejoin.wait(60)
        except subprocess.TimeoutExpired:
            wrong.append("the rejoin had not ended 60 s after the deletion")
        finally:
            rejoin.kill()

        p.command("link alter", p.west, "--throttle", "0")
        reported = ranges(p.command("rejoin", p.east))
        if reported != LOST:
            wrong.append(f"the rejoin reports {reported}")
        exported = attempt("quarantine", "export", "--bootstrap-server", p.east).stdout.splitlines()
        if len(exported) != 51:
            wrong.append(f"the quarantine has {len(exported)} records, not 51")
        groups = p.command("quarantine list", p.east, "--by", "group")["records"]
        if groups != {"clerks": 15, "packers": 10}:
            wrong.append(f"the groups that had read lost records are {groups}")
        unknown = str(lost(p, "west")[1].get("unknown"))
        if "(in 1 partition, such as credits-0)" not in unknown:
            wrong.append(f"lost does not miss credits: {unknown}")
        code, sums = replay(p, "east", "west", "--transactional-id", "payer")
        if (code, sums) != (1, {"not_whole": 1, "not_chosen": 50}):
            wrong.append(f"the replay of half a transaction exits {code} with {sums}")
        kept = sorted(copy["topic"] for copy in p.command("link deleted-topics", p.east)["topics"])
        if kept != ["credits", "orders", "scratch"]:
            wrong.append(f"the kept copies are {kept}")
        settle(p, "east")
        p.command("switchover", p.east)
        p.command("link restore-topic", p.east, "--topic", "orders")
        restored = read(p.east, "orders")
        if restored != named("kept", 0, 100):
            wrong.append(f"restore-topic brings back {len(restored)} records, not the 100 that had crossed")
        need(not wrong, "; ".join(wrong))
        return "each topic is accounted for"


main(check, mode="async")
