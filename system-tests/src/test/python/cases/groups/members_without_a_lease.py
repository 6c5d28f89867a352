"""The writer has no lease for longer than its members' sessions, and then goes on. They are busy, have never committed,
and with "latest" must get the records that waited meanwhile."""

import time

from lib import Java, main, missing, named, need, pair, until, write
from polling import finish

SESSION = 20
SETTINGS = (f"group.consumer.session.timeout.ms={SESSION}000", f"group.consumer.min.session.timeout.ms={SESSION}000")
MEMBERS = {"classic": f"session.timeout.ms={SESSION}000", "consumer": "group.protocol=consumer"}


def check():
    with pair("--combined", *(word for setting in SETTINGS for word in ("--set", setting))) as p:
        p.topics(t=1)
        members = {
            group: Java(p, group, "Reader", p.clients, "t", f"group.id={group}", "enable.auto.commit=false", setting)
            for group, setting in MEMBERS.items()
        }
        until(lambda: all("assigned" in each.lines for each in members.values()), "their positions", 120)
        p.settle()
        for each in members.values():
            each.tell("hold")
        until(lambda: all("holding" in each.lines for each in members.values()), "they are busy")
        # It answers the fetches under way, so that the others reach no buffer.
        write(p.east, "t", ["fetched"])
        sent = named("r", 0, 50)
        write(p.east, "t", sent)

        p.act("isolate", "east")
        until(lambda: not p.command("status", p.east)["takes_writes"], "the end of the lease")
        time.sleep(SESSION + 3)
        p.act("heal", "east")
        until(lambda: p.command("status", p.east)["takes_writes"], "a new lease")
        for each in members.values():
            each.tell("go")
        finish(p.east, "t", [each.lines for each in members.values()])
        wrong = {group: gone for group, each in members.items() if (gone := missing(sent, each.lines))}
        need(not wrong, wrong)
        return "neither skipped a record"


main(check)
