"""The writer goes back to a snapshot, and the standby is installed again. The witness knows that the writer is a backup, so
`link replace-standby` must wait for `link accept-restore`."""

from lib import attempt, main, named, need, pair, write
from nodes import acknowledged
from restores import await_problem, roll_back, take_snapshot


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.act("stop", "east")
        take_snapshot(p, "east")
        p.act("start", "east")
        write(p.east, "t", named("later", 0, 10))
        p.settle()
        p.act("kill", "east")
        p.act("wipe", "west")
        roll_back(p, "east")
        p.act("start", "east")
        p.act("start", "west")
        await_problem(p.east, "writer-restored")

        writer = p.layout["clusters"]["east"]["peer"]
        replace = ("link", "replace-standby", "--bootstrap-server", p.east, "--writer", writer, "--vouch-peer-dead")
        done = attempt(*replace)
        need(not acknowledged(p.east, "t", 20), "the backup takes writes, though nobody has accepted it")
        need("accept-restore" in done.stderr, f"the command names no way on: {done.stderr}")
        p.command("link accept-restore", p.east)
        done = attempt(*replace)
        need(done.returncode == 0, f"the accepted backup cannot replace its standby: {done.stderr}")
        need(acknowledged(p.east, "t", 30), "the accepted backup takes no write")
        return "the backup wrote only once it was accepted"


main(check)
