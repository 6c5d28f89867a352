"""A writer's volumes go back to a snapshot from a clean stop, which no broker can tell from its own disk. It starts out of
reach of its standby and the witness, and must give clients no end and no offset. One that only restarted opens by itself."""

from lib import committed, main, named, need, pair, read, write
from logs import commit
from restores import await_problem, roll_back, shown, take_snapshot


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        commit(p.east, "g", "t", 10)
        p.act("stop", "east")
        take_snapshot(p, "east")
        p.act("start", "east")
        need(len(read(p.east, "t")) == committed(p.east, "g", "t") == 10, "a writer that only restarted lacks records")

        write(p.east, "t", named("later", 0, 100))
        commit(p.east, "g", "t", 110)
        p.settle()
        p.act("kill", "east")
        p.act("isolate", "east")
        roll_back(p, "east")
        p.act("start", "east")
        for _ in range(3):
            stale = shown(p.east, "g", "t")
            need(not stale, f"the restored writer answered {stale}")

        p.act("heal", "east")
        await_problem(p.east, "writer-restored")
        stale = shown(p.east, "g", "t")
        need(not stale, f"with a lease, the restored writer answered {stale}")
        return "the restarted writer opened by itself, and the restored one served nothing"


main(check, mode="async")
