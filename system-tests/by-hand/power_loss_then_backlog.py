"""The writer loses power, and with it half of a version 1 transaction. It comes back and hears its standby, but dies
before the other half has crossed. A replay must not write that half.

CONTROL=1 lets the backlog cross first, and `lost` must then be complete. Run it with src/test/python/cases/run."""

import os
import time

from books import come_back, create, fail_over, lost, replay, send, settle, stop_mirroring, transact, values
from lib import CONTROL, main, need, pair, until
from logs import extent
from syncing import SYNCING, lose_only_power


def check():
    with pair(*SYNCING) as p:
        for topic in ("debits", "credits"):
            create(p, topic)
        p.command("link alter", p.east, "--throttle", "100KB")
        settle(p, "west")
        stop_mirroring(p, "east")
        send(p.east, "debits", [{"value": os.urandom(50_000).hex()} for _ in range(300)])
        transact(p.east, "teller", ["debits", "credits"], ["100"])
        until(lambda: extent(p.east, "debits")[1] == 302 and values(p.east, "credits"), "the commit's markers")
        lose_only_power(p, "east")
        os.truncate(p.layout["clusters"]["east"]["brokers"][0]["dir"] + f"/data/credits-0/{0:020}.log", 0)
        p.act("heal", "east")
        p.act("start", "east")
        if CONTROL:
            p.command("link alter", p.east, "--throttle", "0")
            settle(p, "west")
        time.sleep(10)  # the standby raises the stamp each second
        fail_over(p, "east")
        need(CONTROL or "100" not in values(p.west, "debits"), "inconclusive: the backlog has crossed")
        p.command("link alter", p.west, "--throttle", "0")
        come_back(p, "east")
        if CONTROL:
            code, report = lost(p, "west")
            need(code == 0, f"lost is incomplete: {report}")
            return "the loss of power no longer counts"
        outcome = replay(p, "east", "west", "--transactional-id", "teller")
        need("100" not in values(p.west, "debits"), f"the replay wrote the debit without its credit: {outcome}")
        return "the half is left out"


main(check, mode="async")
