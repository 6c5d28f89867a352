"""The writer comes back from a cold backup that lacks only offset commits, and the operator accepts that while the standby is
down. No topic holds up the standby's rejoin. It must still give up the commits in its shadow, and need no second word."""

import time

from lib import committed, main, named, need, pair, until, write
from logs import commit
from nodes import checked
from polling import stored
from restores import await_problem


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("r", 0, 30))
        p.settle()
        p.act("stop", "east")
        p.act("backup", "east")
        p.act("start", "east")
        for offset in (10, 20, 30):
            commit(p.east, "g", "t", offset)
        until(lambda: stored(p.west, "g", "t") == 30, "the commits cross")
        # Nothing shows when the witness has heard of a later stamp than the backup's.
        time.sleep(4)

        p.act("stop", "west")
        p.act("restore", "east")
        p.act("start", "east")
        await_problem(p.east, "writer-restored")
        await_problem(p.east, "writer-in-doubt")
        p.command("link accept-restore", p.east)
        commit(p.east, "g", "t", 7)
        p.act("start", "west")

        def has_followed():
            code, problems = checked(p.west)
            need("writer-short" not in problems, f"the standby rejoined with the history that was given up: {problems}")
            return code == 0

        until(has_followed, "the standby follows", 90)
        p.command("switchover", p.west)
        need((offset := committed(p.west, "g", "t")) == 7, f"the group is at {offset}")
        return "the standby gave up the commits that the backup lacked"


main(check)
