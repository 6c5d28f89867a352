"""A degraded writer loses power just after a producer's abort. It keeps the record, but not the marker, nor anything of that
transaction in its coordinator's log. The producer's next commit must not take the record in.
Run it with src/test/python/cases/run."""

import os

from coordinators import ONE_LOG
from lib import main, need, pair, read, until
from markers import Unmarked, reboot, segment
from settling import Payer
from synchronous import await_zero_loss

STATE = "__transaction_state"


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(other=1)
        aborted = Unmarked(p, "aborted", 1, begins=False)
        await_zero_loss(p)
        p.lag()
        Payer(p.east, "degrader", 1, "other").pay().start()
        size = os.path.getsize(segment(p, "east", STATE))
        aborted.begin("east", crosses=False)
        need(aborted.payer.finish(False) == 0, "inconclusive: it cannot abort")
        p.act("kill", "east")
        aborted.lose_marker()
        os.truncate(segment(p, "east", STATE), size)
        reboot(p, "east")
        p.act("heal", "east")
        p.act("start", "east")
        aborted.go_on("aborted")
        need(aborted.payer.finish(True) == 0, "inconclusive: it cannot commit")
        until(lambda: "r1" in read(p.east, "aborted"), "the commit")
        need(read(p.east, "aborted") == ["r1"], "the next commit took the aborted record in")
        return "the abort stands"


main(check, known="^the next commit took the aborted record in")
