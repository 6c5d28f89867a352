"""A broker is killed, and starts again while its metadata still has it as the leader. The file of epochs of a coordinator's log,
by which its shadow aligns, must still say where each epoch began."""

from pathlib import Path

from files import batches
from lib import main, need, pair, until
from logs import commit
from nodes import nodes


SETTINGS = ("--set", "offsets.topic.num.partitions=1", "--set", "broker.session.timeout.ms=35000")


def check():
    with pair("--mode", "sync", *SETTINGS) as p:
        p.topics(pay=1)
        folder = Path(nodes(p, "east")[0]["log_dir"], "__consumer_offsets-0")
        commit(p.east, "books", "pay", 0)
        p.act("kill", "east/101")
        p.act("start", "east/101")
        until(lambda: p.command("status", p.east)["takes_writes"], "the writer")
        commit(p.east, "books", "pay", 0)

        begun = {}
        for base, _, epoch, *_ in batches(folder):
            begun.setdefault(epoch, base)
        filed = dict(
            map(int, line.split()) for line in (folder / "leader-epoch-checkpoint").read_text().splitlines()[2:]
        )
        need(filed == begun, f"the file has {filed}, but the epochs begin at {begun}")
        return f"the epochs are filed at {filed}"


main(check)
