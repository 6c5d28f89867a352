"""A degraded writer loses markers that never crossed, although it had synced them, as to an unclean election or a lying disk.
Under version 1 nothing tells which transaction each ended.
So its producer's next abort takes that part of the commit in, or else a lossless failover aborts it. The history must say so.
It also names a transaction that was open and lost nothing.

STOCK=1 runs Kafka without the agent, where the first is torn too and the second hangs."""

import os

from coordinators import ONE_LOG
from lib import comes_true, expect, main, need, pair, until
from linking import create_topics
from logs import named_in
from markers import Unmarked, reboot
from synchronous import await_zero_loss, high_watermark, make_synchronous

STOCK = bool(os.environ.get("STOCK"))
TORN = "the commit of joined is torn.*the commit of unsent is torn"


def fail_over(p):
    until(lambda: "joined" in named_in(p, p.east, "unproven"), "the event of the joined one")
    expect(not comes_true(lambda: "sound" in named_in(p, p.east, "unproven"), 10), "a whole commit is called unproven")
    await_zero_loss(p)
    report, _ = p.fail_over()
    need(report["lossless"], f"inconclusive: {report['doubt']}")
    until(lambda: "unsent" in named_in(p, p.west, "hanging"), "its event")
    until(lambda: high_watermark(p.west, "unsent") == 2, "a marker")


def check():
    with pair("--combined", *ONE_LOG, *(["--no-agent"] if STOCK else [])) as p:
        if STOCK:
            p.topics = lambda **names: create_topics(p, *names)
        else:
            make_synchronous(p, "1s")
        unsent, joined, sound = (Unmarked(p, name, 1, begins=False) for name in ("unsent", "joined", "sound"))
        for one in (unsent, joined, sound):
            one.begin("east", crosses=not STOCK)
        p.lag()
        for one in (unsent, joined):
            one.commit()
        need(unsent.payer.start() == 0, "inconclusive: the commit was not completed")
        joined.add("joined")
        p.act("kill", "east")
        for one in (unsent, joined):
            one.lose_marker()
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        sound.commit()
        need(joined.payer.finish(False) == 0, "inconclusive: it cannot abort")
        until(
            lambda: all(high_watermark(p.east, topic) == 2 for topic in ("joined", "sound", "sound-whole")), "markers"
        )
        if not STOCK:
            fail_over(p)
        for one in (sound, joined, unsent):
            tears = one.tears(p.east if STOCK else p.west)
            expect(not tears, "".join(tears))
        return "the commits are whole"


main(check, known=f"^{TORN}" if STOCK else f"^a whole commit is called unproven; {TORN}")
