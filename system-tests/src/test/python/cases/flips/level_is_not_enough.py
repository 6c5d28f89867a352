"""A standby has stored that it is level, and lacks an acknowledged record. First it is a backup. Then the writer has degraded
behind a cut line, and the witness, which alone knew, has restarted. Neither failover may pass for lossless."""

from lib import attempt, main, need, pair, write
from synchronous import await_zero_loss, is_stored, make_synchronous


def is_refused(p, record, *more):
    need(not is_stored(p, "t", record.encode(), "west"), f"inconclusive: the standby has '{record}'")
    done = attempt("failover", "--bootstrap-server", p.west, *more)
    need(done.returncode == 1 and "--accept-loss" in done.stderr, f"without '{record}': {done.stdout} {done.stderr}")


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        make_synchronous(p, "never")
        p.act("backup", "west")
        write(p.east, "t", ["after the backup"])
        p.act("kill", "east")
        p.act("restore", "west")
        p.act("start", "west")
        is_refused(p, "after the backup")

        p.act("start", "east")
        await_zero_loss(p)
        make_synchronous(p, "1s")
        p.lag()
        write(p.east, "t", ["behind the cut"])
        p.act("kill", "east")
        p.act("kill", "witness")
        p.act("start", "witness")
        is_refused(p, "behind the cut", "--vouch-peer-dead")
        return "both failovers were refused"


main(check, mode="async")
