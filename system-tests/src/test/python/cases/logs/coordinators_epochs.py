"""A coordinator's leader loses all of its own epoch, and starts again while its metadata still has it as the leader. Once it has
caught up, its file of epochs, by which the standby's shadow aligns, must still say where each epoch began."""

import os
from pathlib import Path

from files import batches
from lib import main, need, pair, until
from logs import commit, state
from nodes import nodes

SETTINGS = ("--set", "offsets.topic.num.partitions=1", "--set", "broker.session.timeout.ms=35000")


def check():
    with pair("--mode", "sync", *SETTINGS, brokers=2) as p:
        p.topics(pay=1)
        commit(p.east, "books", "pay", 0)
        first = state(p.east, "__consumer_offsets").leader
        (second,) = (node for node in nodes(p, "east") if node["id"] != first)
        folder = Path(second["log_dir"], "__consumer_offsets-0")
        (segment,) = folder.glob("*.log")
        synced = segment.stat().st_size
        commit(p.east, "books", "pay", 0)

        def is_led_in_sync(leader):
            now = state(p.east, "__consumer_offsets")
            return now.leader == leader and len(now.isrs) == 2

        p.act("stop", f"east/{first}")
        p.act("start", f"east/{first}")
        until(lambda: is_led_in_sync(second["id"]), "the second leader")
        commit(p.east, "books", "pay", 0)
        p.act("kill", f"east/{second['id']}")
        os.truncate(segment, synced)
        p.act("start", f"east/{second['id']}")
        until(lambda: is_led_in_sync(first), "the first leader again")

        begun = {}
        for base, _, epoch, *_ in batches(folder):
            begun.setdefault(epoch, base)
        lines = (folder / "leader-epoch-checkpoint").read_text().splitlines()[2:]
        filed = dict(map(int, line.split()) for line in lines)
        need(filed == begun, f"the file has {filed}, but the epochs begin at {begun}")
        return f"the epochs are filed at {filed}"


main(check)
