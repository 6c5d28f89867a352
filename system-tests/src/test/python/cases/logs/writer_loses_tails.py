"""The writer loses the ends of its logs behind a cut line, with no sign of it on its disks, and goes on. The standby must keep
its copies until the operator gives them up, and then follow at once. A planned switchover must then open every partition with all
that the writer has, also after the quarantine is purged.

`idle` takes no more writes. `emptied` had no record left on either cluster. `purged` is deleted past the loss afterwards,
and its leader restarts before the standby looks.
"""

import os
import time

from files import lose_tail
from lib import main, named, need, pair, read, until, write
from logs import await_marks, await_ready, commit, exported, extent, state, trim
from polling import stored
from restores import await_problem

TOPICS = ("idle", "emptied", "purged")
SINGLY = {"batch.num.messages": 1}


def check():
    with pair() as p:
        p.topics(**dict.fromkeys(TOPICS, 1))
        for topic in TOPICS:
            write(p.east, topic, named(topic, 0, 148), **SINGLY)
        await_marks(p.east, p.west, TOPICS)
        trim(p.east, "emptied", 150)
        until(lambda: extent(p.west, "emptied") == (150, 150), "an empty copy")
        p.lag()
        p.act("kill", "east/101")
        disk = p.layout["clusters"]["east"]["brokers"][0]["log_dir"]
        if os.path.exists(f"{disk}/log-start-offset-checkpoint"):
            os.remove(f"{disk}/log-start-offset-checkpoint")
        for topic in TOPICS:
            lose_tail(f"{disk}/{topic}-0", 0.5)
        p.act("start", "east/101")
        until(lambda: all(state(p.east, topic).leader > 0 for topic in TOPICS), "leaders")
        kept = {topic: extent(p.east, topic)[1] for topic in TOPICS}
        need(max(kept.values()) < 100, f"inconclusive: the logs end at {kept}")
        for topic in ("emptied", "purged"):
            write(p.east, topic, named("new", 0, 200), **SINGLY)
        trim(p.east, "purged", kept["purged"] + 5)
        commit(p.east, "g", "purged", kept["purged"] + 5)
        p.act("stop", "east/101")
        p.act("start", "east/101")
        until(lambda: all(state(p.east, topic).leader > 0 for topic in TOPICS), "leaders again")
        need(extent(p.east, "purged")[0] == kept["purged"] + 5, "inconclusive: the restart forgot the deletion")
        p.act("heal", "east")
        await_problem(p.east, "writer-short", "idle-0", "purged-0")
        need(all(extent(p.west, topic)[1] == 150 for topic in ("idle", "purged")), "the standby followed unasked")
        p.command("link accept-restore", p.east)

        end = time.monotonic() + 60
        while behind := [topic for topic in TOPICS if extent(p.west, topic) != extent(p.east, topic)]:
            need(time.monotonic() < end, f"a minute after the operator's word, {behind} differ from the writer's")
            time.sleep(1)
        until(lambda: stored(p.west, "g", "purged") == kept["purged"] + 5, "the group's offset has crossed")
        lost = {value for topic in ("idle", "purged") for value in named(topic, kept[topic], 148)}
        need(lost <= set(exported(p.west)), "what the writer lost is not all in quarantine")
        p.command("quarantine purge", p.west, "--topic", "idle,purged")
        await_ready(p.west)
        before = {topic: read(p.east, topic) for topic in TOPICS}
        pending = p.command("switchover", p.west)["pending"]
        need(not pending, f"the switchover left {pending} closed")
        for topic in TOPICS:
            write(p.west, topic, ["after"])
            need(read(p.west, topic) == before[topic] + ["after"], f"the switchover lost records of {topic}")
        return "the standby followed, and the switchover lost nothing"


main(check, mode="async")
