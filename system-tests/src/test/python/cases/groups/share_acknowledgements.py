"""A member of a share group holds its first record, and acknowledges the next. After a switchover, the held one must come again,
and the other not. The same goes for a lossless failover, so behind a cut line no acknowledgement may be confirmed."""

import time
from contextlib import suppress

from lib import Short, expect, main, need, pair, until, write
from queues import SETTINGS, acknowledge_next, need_only, take
from synchronous import await_zero_loss, make_synchronous

SILENCE_S = 3


def check():
    with pair("--combined", *SETTINGS) as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        write(p.east, "t", ["held", "first", "second", "third"], **{"linger.ms": 1000})
        member, got = take(p, "east", "earliest")
        need(len(got) == 4, f"inconclusive: the member got {got}")
        acknowledge_next(member, "first")
        p.settle()
        p.command("switchover", p.west)
        member.process.kill()
        member, got = take(p, "west")
        need_only(got, ["held", "second", "third"])

        await_zero_loss(p)
        acknowledge_next(member, "second")
        p.act("cut", "west", "--to", "east")
        member.tell("next")
        time.sleep(SILENCE_S)
        p.act("isolate", "west")
        with suppress(Short):
            until(lambda: "answered third" in member.lines, "an answer", 30)
        expect("answered third" in member.lines, "a writer without a lease keeps the member")
        p.act("kill", "west")
        need(p.command("failover", p.east)["lossless"], "inconclusive: the failover was not lossless")
        need_only(take(p, "east")[1], ["held"] if "confirmed third" in member.lines else ["held", "third"])
        return "only what was not acknowledged came again"


main(check)
