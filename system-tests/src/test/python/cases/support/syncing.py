"""For cases whose brokers sync each write, so that a loss of power takes only what the case removes itself."""

from pathlib import Path

from lib import comes_true, need
from markers import CHECKPOINT, batches, reboot
from nodes import nodes

SYNCING = (
    *("--set", "log.flush.interval.messages=1"),
    *("--set", "log.flush.offset.checkpoint.interval.ms=200"),
    *("--set", "log.initial.task.delay.ms=200"),
)


def need_synced(p, cluster, pattern):
    """Waits until Kafka's checkpoint covers each batch that these logs have now."""
    disk = Path(nodes(p, cluster)[0]["log_dir"])
    due = [
        (file.parent.name, int.from_bytes(batch[:8], "big"))
        for file in disk.glob(f"{pattern}/*.log")
        for batch in batches(file)
    ]
    need(due, f"inconclusive: {pattern} has no batch")

    def is_covered():
        lines = map(str.split, (disk / CHECKPOINT).read_text().splitlines()[2:])
        points = {f"{topic}-{index}": int(offset) for topic, index, offset in lines}
        return all(points.get(log, 0) > offset for log, offset in due)

    need(comes_true(is_covered), f"not each write to {pattern} is synced")


def lose_only_power(p, cluster):
    """`sandbox power-loss` would also cut what has been synced since Kafka's last checkpoint."""
    p.act("kill", cluster)
    reboot(p, cluster)
