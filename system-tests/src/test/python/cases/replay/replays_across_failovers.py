"""A replay's copies are lost by the next failover, so that both quarantines hold the same payments.

`lost` must list them again, and replays from both clusters must put them back once. In the compacted `balances`, each
failover also loses a value of the same keys, and the newer must win in either order of replay.
A third failover leaves transactions and their copies in one quarantine, and one replay must write only one of them.
"""

from books import (
    address,
    come_back,
    create,
    fail_over,
    lost,
    messages,
    replay,
    send,
    settle,
    stop_mirroring,
    transact,
    values,
)
from lib import main, named, need, pair, write

COMPACT = {"cleanup.policy": "compact"}
BALANCES = ("older-first", "newer-first")


def set_balances(servers, value):
    for topic in BALANCES:
        send(servers, topic, [{"key": f"account-{k}", "value": value} for k in range(20)])


def check():
    with pair() as p:
        for topic in ("pay", "wires", "transfers"):
            create(p, topic)
        for topic in BALANCES:
            create(p, topic, settings=COMPACT)
        settle(p, "west")
        stop_mirroring(p, "east")
        for topic in ("pay", "wires"):
            write(p.east, topic, named("p", 0, 100))
        set_balances(p.east, "older")
        transact(p.east, "teller", ["transfers"], named("t", 0, 5))
        first = fail_over(p, "east")["generation"]
        come_back(p, "east")
        write(p.west, "wires", ["later"])
        settle(p, "east")
        stop_mirroring(p, "west")
        done = replay(p, "east", "west", "--topic", "pay,wires")
        need(done == (0, {"replayed": 200}), f"inconclusive: the first replay gave {done}")
        set_balances(p.west, "newer")
        second = fail_over(p, "west")["generation"]
        come_back(p, "west")

        wrong = []
        for generation, records in ((first, 245), (second, 240)):
            code, report = lost(p, "east", "--generation", generation)
            if (code, report["records"]) != (0, records):
                wrong.append(f"of generation {generation}, lost exits {code} and lists {report['topics']}")
        for holder, topics in (
            ("east", "pay,older-first"),
            ("west", "pay,wires,older-first,newer-first"),
            ("east", "pay,wires,newer-first"),
        ):
            code, sums = replay(p, holder, "east", "--topic", topics, "--transactions", "committed")
            if code:
                wrong.append(f"the replay of {topics} from {holder} failed with {sums}")
        for topic, before in (("pay", []), ("wires", ["later"])):
            log = values(address(p, "east"), topic)
            if log != before + named("p", 0, 100):
                wrong.append(f"{topic} has {len(log)} records, {len(set(log))} of them distinct")
        for topic in BALANCES:
            last = {m.key(): m.value().decode() for m in messages(p.east, topic)}
            if list(last.values()) != ["newer"] * 20:
                wrong.append(f"{topic} ends with {set(last.values())}")

        transfers = ("--topic", "transfers", "--transactions", "committed")
        settle(p, "west")
        stop_mirroring(p, "east")
        done = replay(p, "east", "east", *transfers, "--peer-bootstrap-server", p.west)
        need(done == (0, {"replayed": 5}), f"inconclusive: the first replay of transfers gave {done}")
        fail_over(p, "east")
        come_back(p, "east")
        for how in (["--dry-run"], []):
            done = replay(p, "east", "west", *transfers, *how)
            if done != (0, {"replayed": 5, "replayed_before": 5}):
                wrong.append(f"the replay {how} of transfers and their copies gives {done}")
        if (log := values(p.west, "transfers")) != named("t", 0, 5):
            wrong.append(f"transfers has {log}")
        need(not wrong, "; ".join(wrong))
        return "every payment is there once, and every key has its newest value"


main(check, mode="async")
