"""Under Kafka's default assignor, which shows any rebalance, a prompt lossless failover takes no member's partitions."""

from lib import main
from tailers import fail_over_under_members

SETTINGS = (
    "request.timeout.ms=5000",
    "socket.connection.setup.timeout.ms=3000",
    "metadata.recovery.rebootstrap.trigger.ms=30000",
)

main(lambda: fail_over_under_members(*SETTINGS))
