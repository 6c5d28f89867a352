"""A degraded link's failover is refused and deposes nobody. Once the link has returned, it needs no flag."""

from lib import attempt, main, need, pair, read, until, write
from synchronous import await_zero_loss, make_synchronous, protection


def check():
    with pair() as p:
        p.topics(orders=1)
        make_synchronous(p, "1s")
        write(p.east, "orders", ["held"])

        p.lag()
        write(p.east, "orders", ["degraded"])
        done = attempt("failover", "--depose-live-writer", "--bootstrap-server", p.west)
        need(
            done.returncode == 1 and "--accept-loss" in done.stderr,
            f"a failover of the degraded link exited {done.returncode}: {done.stderr[-300:]}",
        )
        until(lambda: protection(p, p.west) == "degraded", "the standby calls the link degraded")
        write(p.east, "orders", ["refused"])

        p.act("heal", "east")
        await_zero_loss(p)
        write(p.east, "orders", ["returned"])
        # A write that waits a second for its receipt rightly degrades this link again.
        await_zero_loss(p)
        report, cuts = p.fail_over()
        need(report["lossless"], f"the failover had the doubt: {report['doubt']}")
        kept = len(read(p.west, "orders"))
        need(cuts["orders", 0] == kept == 4, f"the failover cut at {cuts} and kept {kept} of 4 records")

        write(p.west, "orders", ["alone"])
        p.act("start", "east")
        p.command("rejoin", p.east)
        await_zero_loss(p)
        return "only the lossless failover went ahead, and the pair is protected again"


main(check, mode="async")
