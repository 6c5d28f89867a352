"""For cases whose brokers sync each write, so that a loss of power takes only what the case removes itself."""

from markers import reboot

SYNCING = (
    *("--set", "log.flush.interval.messages=1"),
    *("--set", "log.flush.offset.checkpoint.interval.ms=200"),
    *("--set", "log.initial.task.delay.ms=200"),
)


def lose_only_power(p, cluster):
    """`sandbox power-loss` would also cut what has been synced since Kafka's last checkpoint."""
    p.act("kill", cluster)
    reboot(p, cluster)
