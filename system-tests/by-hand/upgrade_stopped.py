"""A pair on a release before 0.5.1 is refused by name, and opens whole once all of it is started on this release.

It needs that release's folder, so the suite does not run it:

    PREVIOUS=/path/to/0.5.0 system-tests/src/test/python/cases/run system-tests/by-hand/upgrade_stopped.py
"""

import os
import shutil
from pathlib import Path

import lib
from lib import RELEASE, attempt, main, named, need, pair, read, until, write

REFUSAL = "before 0.5.1"


def install(p, name):
    path = Path(p.folder, "release", name)
    shutil.move(path, f"{path}.first")
    path.symlink_to(f"{RELEASE}/{name}")


def has_stopped(p, node):
    files = (file for file in Path(p.folder, node).iterdir() if file.is_file())
    return any(f"stops this node: A release of Twinlog {REFUSAL}" in file.read_text(errors="replace") for file in files)


def check():
    lib.TWINLOG = f"{os.path.abspath(os.environ['PREVIOUS'])}/bin/twinlog"
    with pair() as p:
        p.topics(payments=1)
        write(p.east, "payments", named("r", 0, 100))
        p.settle()
        lib.TWINLOG = f"{RELEASE}/bin/twinlog"
        said = attempt("status", "--bootstrap-server", p.east)
        need(REFUSAL in str(said), f"the command does not name the release: {said}")

        install(p, "twinlog-agent.jar")
        p.act("stop", "west/291")
        p.act("start", "west/291")
        until(lambda: has_stopped(p, "west/291"), "a new controller stops beside an older broker", 120)

        p.act("kill", "west")
        p.act("start", "west")
        until(lambda: REFUSAL in str(attempt("status", "--bootstrap-server", p.west)), "the peer is named")

        p.act("stop", "east")
        p.act("stop", "witness")
        install(p, "lib")
        p.act("start", "witness")
        p.act("start", "east")
        p.settle()
        write(p.east, "payments", named("r", 100, 200))
        p.command("switchover", p.west)
        need(len(read(p.west, "payments")) == 200, "the new writer lacks records")


if __name__ == "__main__":
    main(check, mode="async")
