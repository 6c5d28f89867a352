"""The writer loses what it knew of its remote segments. Kafka would start the log at its local part, and the standby would
follow that like a deletion. Here the standby has no tiered storage, which `check` must say.
"""

import glob

from books import create, values
from lib import main, named, need, pair, until, write
from logs import extent
from nodes import restart
from restores import await_problem
from tiers import FREED, TIERED, await_freed

RECORDS = named("record", 0, 100)


def check():
    with pair("--tiered", "east", "--mode", "sync") as p:
        create(p, "pay", settings={**TIERED, **FREED})
        write(p.east, "pay", RECORDS)
        await_freed(p, "east", "pay")
        await_problem(p.west, "standby-untiered", "pay")
        p.settle()
        p.act("stop", "east/101")
        for folder in glob.glob(f"{p.folder}/east/101/data/__remote_log_metadata-*"):
            for segment in glob.glob(f"{folder}/*.log"):
                open(segment, "w").close()
        p.act("start", "east/101")
        write(p.east, "pay", ["later"])
        await_freed(p, "east", "pay")
        # A new leader looks for the log's start again, and now finds a later segment.
        restart(p, "east")
        write(p.east, "pay", ["last"])
        await_freed(p, "east", "pay")
        until(lambda: extent(p.west, "pay")[1] == 102, "the standby's copy")
        need(values(p.west, "pay") == [*RECORDS, "later", "last"], "the standby gave up records that the writer lost")
        await_problem(p.east, "remote-missing", "pay-0 from 0 to 100")
        p.settle()
        p.command("switchover", p.west)
        need(values(p.west, "pay") == [*RECORDS, "later", "last"], "the new writer lacks records")
        return "the standby kept what the writer's store no longer gave"


main(check)
