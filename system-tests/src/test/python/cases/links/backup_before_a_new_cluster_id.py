"""East is backed up. West is installed again under a new cluster ID, and takes over. East is then restored from its backup.
Vouching there must be refused while west runs, and the manual's steps must make it the standby."""

from lib import attempt, main, named, need, pair, read, write
from nodes import acknowledged


def replace_standby(p, writer, *more):
    cluster = p.layout["clusters"][writer]
    p.command("link replace-standby", cluster["direct"], "--writer", cluster["peer"], *more)


def check():
    with pair("--combined", rtt_ms=10) as p:
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 50))
        p.act("backup", "east")
        p.act("rebuild", "west")
        p.act("start", "west")
        replace_standby(p, "east", "--vouch-peer-dead")
        p.command("rejoin", p.west)
        p.command("switchover", p.west)
        write(p.west, "t", named("r", 50, 100))

        p.act("restore", "east")
        p.act("start", "east")
        need(not acknowledged(p.east, "t", 5), "both clusters take writes")
        done = attempt("failover", "--bootstrap-server", p.east, "--vouch-peer-dead", "--accept-loss")
        need("alive under the new ID" in done.stderr, f"vouching exits {done.returncode}: {done.stderr[-300:]}")

        replace_standby(p, "west")
        done = attempt("rejoin", "--bootstrap-server", p.east)
        need(done.returncode == 0, f"the backup cannot rejoin: {done.stderr[-400:]}")
        need(read(p.east, "t") == named("r", 0, 100), "the copy is wrong")
        return "the backup became the standby"


main(check)
