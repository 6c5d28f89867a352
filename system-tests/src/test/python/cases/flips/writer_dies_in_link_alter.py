"""The topics of a paused link are changed, and then the writer's region dies. The standby was whole, so it can fail over.

One added topic has been in the link before, and the standby's old copy differs from the writer's. That one stays closed.
"""

from lib import attempt, main, named, need, pair, read, until, write


def check():
    with pair() as p:
        p.topics(orders=1, again=1)
        write(p.east, "orders", named("a", 0, 100))
        write(p.east, "again", named("a", 0, 10))
        p.settle()
        p.command("link alter", p.east, "--topics", "orders", "--drop-in-use")
        p.settle()
        write(p.west, "again", ["only on west"])
        p.command("link pause", p.east)
        p.command("link alter", p.east, "--topics", "orders", "--topics", "again", "--discard-differences")
        until(lambda: p.command("status", p.west)["phase"] == "REJOINING", "the standby has heard of the change")
        p.act("kill", "east")
        done = attempt("failover", "--bootstrap-server", p.west, "--vouch-peer-dead")
        need(done.returncode == 0, f"a vouched failover says: {done.stderr.strip().splitlines()[-1:]}")
        write(p.west, "orders", ["b"])
        need(read(p.west, "orders") == named("a", 0, 100) + ["b"], "west lacks records")
        pending = p.command("failover", p.west)["pending"]
        need(pending == ["again-0"], f"the copy that differs should stay closed, but the closed ones are {pending}")
        return "west failed over with all records, and the copy that differs is closed"


main(check, mode="async")
