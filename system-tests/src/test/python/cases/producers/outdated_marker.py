"""The writer loses the end of its transaction log, back into an open transaction, and the operator accepts that. Its topic and
the offsets log have later epochs of the producer. The transaction must end all the same, or no switchover could."""

import os

from coordinators import ONE_LOG
from lib import Short, main, need, pair
from markers import segment
from restores import accept_loss
from settling import Payer
from synchronous import await_zero_loss


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(t=1)
        payer = Payer(p.east, "pipeline", 1, "t")
        payer.add_offset("t", 0)
        payer.begin()
        log = segment(p, "east", "__transaction_state")
        size = os.path.getsize(log)
        need(payer.finish(True) == payer.start() == payer.start() == 0, "inconclusive: no later epoch")
        payer.add_offset("t", 0)
        need(payer.pay().start() == 0, "inconclusive: the commit was not completed")
        await_zero_loss(p)
        p.act("kill", "east")
        os.truncate(log, size)
        p.act("start", "east")
        accept_loss(p, "__transaction_state-0")
        try:
            payer.start()
        except Short:
            raise Short("the old transaction never ends") from None
        await_zero_loss(p)
        p.command("switchover", p.west)
        return "it ended, and the switchover worked"


main(check)
