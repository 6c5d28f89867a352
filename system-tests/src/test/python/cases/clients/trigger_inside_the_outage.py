"""Members whose rebootstrap trigger is shorter than the outage should keep their partitions too."""

from lib import main
from tailers import fail_over_under_members

SETTINGS = (
    "request.timeout.ms=5000",
    "socket.connection.setup.timeout.ms=3000",
    "metadata.recovery.rebootstrap.trigger.ms=2000",
)

main(lambda: fail_over_under_members(*SETTINGS), known="lost their partitions", race=True)
