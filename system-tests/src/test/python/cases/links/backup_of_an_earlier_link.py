"""East is backed up. The link is deleted and made again, and west takes over. East is then restored from its backup, and the
manual's steps must make it the standby."""

from lib import attempt, main, named, need, pair, read, write
from linking import link
from nodes import acknowledged
from synchronous import await_zero_loss


def check():
    with pair("--combined", rtt_ms=10) as p:
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 50))
        p.act("backup", "east")
        p.command("link delete", p.east)
        link(p, "main", "--follow-listener", "CLIENTS")
        await_zero_loss(p)
        write(p.east, "t", named("r", 50, 100))
        p.fail_over()
        p.act("restore", "east")
        p.act("start", "east")
        need(not acknowledged(p.east, "t", 10), "both clusters take writes")
        writer = p.layout["clusters"]["west"]["peer"]
        done = attempt("link", "replace-standby", "--bootstrap-server", p.west, "--writer", writer)
        if done.returncode:
            need("link delete --vouch-peer-dead" in done.stderr, f"the refusal names no way on: {done.stderr}")
            p.command("link delete", p.east, "--vouch-peer-dead")
            need(not acknowledged(p.east, "t", 5), "the backup opened without its old link")
            p.command("link replace-standby", p.west, "--writer", writer)
        p.command("rejoin", p.east)
        need(len(read(p.east, "t")) == 100, "the copy is wrong")
        need(done.returncode == 0, "the earlier link had to be deleted by hand")
        return "the backup became the standby"


main(check, known="^the earlier link had to be deleted by hand$")
