"""A broker of the writer restarts with more of a shadow than its leader has, and Kafka truncates that. No client wrote those
records, so after the next failover `lost`, the export and the replay must have only the topic's."""

from pathlib import Path

from books import brief, come_back, lost, replay, stop_mirroring
from lib import main, named, need, pair, read, until, write
from logs import commit, exported
from nodes import nodes
from synchronous import await_zero_loss

ONE_LOG = ("--set", "offsets.topic.num.partitions=1")


def lengthen_shadow(node):
    """Adds its last batch again, as a leader may have fetched one that no follower got. Returns the file and its old size."""
    (segment,) = (
        file for file in Path(node["log_dir"]).glob("__twinlog.main.*offsets*-0/*.log") if file.stat().st_size
    )
    data, at = segment.read_bytes(), 0
    while at + 12 + (size := int.from_bytes(data[at + 8 : at + 12])) < len(data):
        at += 12 + size
    end = int.from_bytes(data[at : at + 8]) + int.from_bytes(data[at + 23 : at + 27]) + 1
    segment.write_bytes(data + end.to_bytes(8) + data[at + 8 :])
    return segment, len(data)


def check():
    with pair("--mode", "sync", *ONE_LOG, brokers=2) as p:
        p.topics(pay=1)
        commit(p.east, "books", "pay", 0)
        await_zero_loss(p)
        p.command("switchover", p.west)
        await_zero_loss(p)

        stop_mirroring(p, "west")
        p.act("kill", "west/202")
        write(p.west, "pay", named("lost", 0, 10))
        segment, size = lengthen_shadow(nodes(p, "west")[1])
        p.act("start", "west/202")
        until(lambda: segment.stat().st_size == size, "Kafka truncates the shadow")
        p.act("kill", "west")
        p.command("failover", p.east, "--accept-loss")
        come_back(p, "west")

        _, report = lost(p, "east")
        need(report.get("records") == 10, f"10 records were lost, but lost gives {brief(report)}")
        need(exported(p.west) == named("lost", 0, 10), "the export has other records")
        outcome = replay(p, "west", "east", "--all")
        need(read(p.east, "pay") == named("lost", 0, 10), f"the replay gives {outcome}")
        return "lost, the export and the replay have just the 10 lost records"


main(check)
