"""A failover cuts off plain records that had crossed, so both clusters quarantine them.

The new writer's copy belongs to that failover's generation. It is replayed and purged before the rejoin, and the old
writer's replay must then write no payment twice, but still put the newer balances over the replayed older ones.
"""

from books import (
    await_cut_off,
    come_back,
    create,
    cut_off_what_follows,
    fail_over,
    messages,
    replay,
    send,
    stop_mirroring,
    values,
)
from lib import attempt, main, named, need, pair, write


def balances(value):
    return [{"key": f"account-{k}", "value": value} for k in range(20)]


def check():
    with pair() as p:
        create(p, "pay")
        create(p, "balances", settings={"cleanup.policy": "compact"})
        cut_off_what_follows(p, "pay", "balances")
        write(p.east, "pay", named("p", 0, 100))
        send(p.east, "balances", balances("older"))
        await_cut_off(p, 120)
        stop_mirroring(p, "east")
        send(p.east, "balances", balances("newer"))
        generation = fail_over(p, "east")["generation"]
        first = replay(p, "west", "west", "--topic", "pay,balances", "--skip-peer")
        need(first[0] == 0 and first[1].get("replayed") == 120, f"inconclusive: the first replay gave {first}")

        wrong = []
        for chosen, wanted in ((generation - 1, 0), (generation, 100)):
            choice = ["--bootstrap-server", p.west, "--generation", chosen, "--topic", "pay"]
            found = attempt("quarantine", "export", *choice).stdout.count('"transaction":null')
            if found != wanted:
                wrong.append(f"the failover began generation {generation}, and {chosen} has {found} of its records")
        p.command("quarantine purge", p.west, "--all")
        come_back(p, "east")
        second = replay(p, "east", "west", "--topic", "pay,balances")
        log = values(p.west, "pay")
        if second[0] or log != named("p", 0, 100):
            wrong.append(f"the old writer's replay gave {second}, and left {len(log)} payments of 100")
        last = {m.key(): m.value().decode() for m in messages(p.west, "balances")}
        if list(last.values()) != ["newer"] * 20:
            wrong.append(f"the balances end with {set(last.values())}")
        need(not wrong, "; ".join(wrong))
        return "no payment is there twice, and every key has its newest value"


main(check, mode="async")
