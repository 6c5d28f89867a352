"""After a lossless failover has opened, a broker comes back on an old disk. A group's coordinator settles from an offsets shadow
that lacks an acknowledged commit. The report must not say lossless, and the group must not go on as a pipeline."""

from lib import main, named, need, pair, until, write
from logs import commit
from polling import stored
from restores import await_problem
from synchronous import await_zero_loss


def doubts(p):
    events = p.command("history", p.west)["events"]
    return [event["report"]["doubt"] for event in events if event["kind"] == "failover"]


def check():
    with pair("--mode", "sync") as p:
        p.topics(t=1)
        write(p.east, "t", named("v", 0, 10))
        commit(p.east, "ledger", "t", 2)
        until(lambda: stored(p.west, "ledger", "t") == 2, "the first commit crosses")
        p.act("backup", "west/201")
        commit(p.east, "ledger", "t", 8)
        await_zero_loss(p)
        need(p.fail_over()[0]["lossless"], "inconclusive: the failover was not lossless")

        p.act("restore", "west/201")
        p.act("start", "west/201")

        until(lambda: any(doubts(p)), "the report takes its verdict back")
        need(".offsets-" in doubts(p)[0], f"the doubt names no offsets shadow: {doubts(p)}")
        await_problem(p.west, "group_behind_results", "ledger")
        return "the failover is not called lossless, and the group is held"


main(check)
