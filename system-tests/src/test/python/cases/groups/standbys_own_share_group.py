"""A share group only ever reads west, through a direct listener. Switchovers must not set it back to where it stood when west
last wrote. A member that then joins it on the standby must fail `check`."""

from coordinators import ONE_LOG
from lib import Java, main, need, pair, write
from queues import SETTINGS, run_queue
from restores import await_problem
from synchronous import await_zero_loss


def switch_to(p, cluster):
    await_zero_loss(p)
    p.command("switchover", cluster)


def consume(p, job):
    write(p.clients, "t", [job, "end"])
    got = run_queue(p, p.west, "read")
    need(got == [job, "end"], f"after {job} was written, the group got {got}")


def check():
    with pair("--combined", *SETTINGS, *ONE_LOG) as p:
        p.topics(t=1)
        run_queue(p, p.east, "earliest")
        consume(p, "first")
        switch_to(p, p.west)
        switch_to(p, p.east)
        consume(p, "second")
        switch_to(p, p.west)
        consume(p, "third")
        await_zero_loss(p)
        Java(p, "stray", "ShareReader", p.east, "t")
        await_problem(p.east, "group_live_on_standby", "queue")
        return "nothing came again"


main(check)
