"""The old writer comes back with one of its two disks replaced. It held the credits, of which none had crossed. `lost` must
not be complete, and a replay must not write the debits alone. CONTROL=1 keeps the disk."""

import base64
import shutil
import uuid
from pathlib import Path

from books import brief, come_back, create, fail_over, lost, replay, settle, stop_mirroring, transact, values
from emptied import start_on_new_disk
from lib import CONTROL, main, named, need, pair, until


def replace(disk):
    identity = [line for line in (disk / "meta.properties").read_text().splitlines() if "directory.id" not in line]
    shutil.rmtree(disk)
    disk.mkdir()
    new = base64.urlsafe_b64encode(b"\x10" + uuid.uuid4().bytes[1:]).decode()[:22]
    (disk / "meta.properties").write_text("\n".join([*identity, f"directory.id={new}\n"]))


def check():
    with pair("--log-dirs", 2) as p:
        first, second = map(Path, p.layout["clusters"]["east"]["brokers"][0]["log_dirs"])
        # Kafka puts each new log on the disk that has the fewest.
        for topic in named("ledger", 0, 4):
            create(p, topic)
        until(lambda: any(first.glob("ledger*")) and any(second.glob("ledger*")), "a topic on each disk")
        debits, credits = (next(disk.glob("ledger*")).name.removesuffix("-0") for disk in (first, second))
        settle(p, "west")
        stop_mirroring(p, "east")
        transact(p.east, "payer", [debits, credits], named("pay", 0, 5))
        until(lambda: len(values(p.east, debits)) == 5, "the commits' markers")
        fail_over(p, "east")
        if not CONTROL:
            replace(second)
            p.act("heal", "east")
            start_on_new_disk(p)
        come_back(p, "east")
        report = brief(lost(p, "west")[1])
        outcome = replay(p, "east", "west", "--all", "--transactions", "committed")
        halves = values(p.west, debits), values(p.west, credits)
        need(report["complete"] == bool(CONTROL), f"lost gives {report}")
        need(halves[0] == halves[1], f"the replay gives {outcome}, and the writer has {halves}")
        return f"lost gives {report}, and the replay {outcome}"


main(check, mode="async")
