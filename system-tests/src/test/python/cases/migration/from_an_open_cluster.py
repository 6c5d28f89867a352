"""The source lets everyone use names without ACLs, and the destination does not. The login's rights are on every topic, so
only a group shows it that setting. The fence must not shut the login out, nor the destination the open group's users."""

from pathlib import Path

from lib import main, until
from stock import OPEN, movers_rights, need_all, source_and_destination


def commits(node, group):
    return sum(
        log.read_bytes().count(group.encode()) for log in Path(node.folder).glob("data/__consumer_offsets-*/*.log")
    )


def check():
    with source_and_destination(source=OPEN, login="mover") as (old, new):
        old.topic("orders")
        old.write("orders", ["a", "b"])
        old.commit("open-group", "orders", 1)
        old.grant(*(right for right in movers_rights("*") if "group" not in right), "allow eve read topic orders")
        new.begin(old, "--exclude-principals", "mover")
        until(lambda: new.committed("open-group", "orders") == 1, "the offset is copied")
        before = commits(new, "open-group")
        code, answer = new.migrate("cutover")
        need_all(
            {
                f"the cut-over says {answer}": code == 0,
                "the offset's retention still runs from its first copy": commits(new, "open-group") > before,
                "the open group's user is locked out": new.commit("open-group", "orders", 2, "eve") is None,
                "a group that was not migrated is open": new.commit("other", "orders", 2, "eve"),
            }
        )
        return "the group is open here too, and its offset was committed anew"


main(check)
