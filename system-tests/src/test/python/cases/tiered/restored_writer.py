"""A restored writer issues offsets and epochs again, for other records than the standby has uploaded under them. The standby
must find that by its remote records, and must not take its old segments for the new history.
"""

from books import create, values
from lib import main, named, need, pair, until, write
from logs import await_ready, exported, state
from nodes import checked
from restores import await_problem
from tiers import FREED, TIERED, await_freed, stored

BASE, UNDONE, AGAIN = named("base", 0, 10), named("undone", 0, 50), named("again", 0, 100)


def check():
    with pair("--tiered", "--mode", "async") as p:
        create(p, "pay", settings={**TIERED, **FREED})
        write(p.east, "pay", BASE)
        await_freed(p, "east", "pay")
        p.settle()
        # The witness would otherwise tell the restored writer what it is, before it writes.
        p.act("cut", "west", "--to", "witness")
        p.act("backup", "east")
        # So that these get the epoch that the backup will begin with.
        p.act("kill", "east")
        p.act("start", "east")
        write(p.east, "pay", UNDONE)
        until(lambda: b"undone49" in stored(p, "west", "pay"), "the standby's upload")
        await_freed(p, "west", "pay")
        epochs = open(f"{p.folder}/east/101/data/pay-0/leader-epoch-checkpoint").read()
        p.settle()

        p.act("restore", "east")
        p.lag()
        p.act("start", "east")
        until(lambda: state(p.east, "pay").leader > 0, "a leader")
        await_problem(p.east, "writer-in-doubt")
        p.command("link accept-restore", p.east)
        write(p.east, "pay", AGAIN, **{"enable.idempotence": False})
        await_freed(p, "east", "pay")
        again = open(f"{p.folder}/east/101/data/pay-0/leader-epoch-checkpoint").read()
        need(again == epochs, f"inconclusive: no epoch was issued twice: {epochs!r}, {again!r}")
        p.act("heal", "east")
        p.act("heal", "west")
        until(lambda: "writer-restored" in checked(p.east)[1], "the restore is noticed")
        need(values(p.west, "pay") == BASE + UNDONE, "the standby dropped records unasked")
        p.command("link accept-restore", p.east)
        await_ready(p.west)
        p.settle()
        await_freed(p, "west", "pay")
        log = values(p.west, "pay")
        need(log == BASE + AGAIN, f"the standby has {len(set(log) & set(UNDONE))} undone records among {len(log)}")
        need(set(UNDONE) <= set(exported(p.west)), "what the backup lacks is in no quarantine")
        return "the standby's store holds the restored writer's history"


main(check)
